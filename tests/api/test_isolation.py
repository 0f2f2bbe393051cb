"""What one person, or a client without a credential, can take from the others."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from gridtwin.api import audit_files, limits, renderer
from gridtwin.api.access import CLIENT_KEY
from gridtwin.api.audit_files import AuditFiles, AuditQuery
from gridtwin.api.cpu_shares import CpuShares
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.errors import UnavailableError
from gridtwin.model.times import format_time
from gridtwin.protocol.operator import AuditRecord
from gridtwin.runtime.rate_limits import RateLimit
from tests.api.harness import TIMEOUT_S, ApiCluster, wait_until


def create_record(number, name, status):
    time = format_time(10**15 + 500 * number)
    return AuditRecord(id=str(number), time=time, name=name, role="", method="", path="", body="", status=status)


def test_audit_files_rotate_and_refusals_displace_no_record(tmp_path, monkeypatch):
    monkeypatch.setattr(audit_files, "MAX_FILE_BYTES", 5000)
    monkeypatch.setattr("os.fsync", lambda _: None)
    files = AuditFiles(tmp_path)
    for number in range(500):
        name, status = ("ada", 200) if number < 5 else ("eve", 403)
        files.append_records(create_record(number, name, None))
        files.append_records(create_record(number, name, status))
    assert max(path.stat().st_size for path in tmp_path.iterdir()) < 5200
    assert [int(record.id) for record in files.read_records(AuditQuery(3))] == [499, 498, 497, 4, 3, 2]
    earlier = files.read_records(AuditQuery(3, before=create_record(2, "", None).time, name="ada"))
    assert [(record.id, record.status) for record in earlier] == [("1", 200), ("0", 200)]


async def test_a_viewers_refused_requests_write_a_bounded_amount(cluster):
    statuses = [(await cluster.request("POST", "/v1/overrides", data=b"x" * 8000)).status for _ in range(30)]
    assert (statuses[0], statuses[-1]) == (403, 429)
    size = (cluster.services[0].context.data_directory / "audit.jsonl").stat().st_size
    assert size < 1.1 * limits.FORBIDDEN_AUDIT_BYTES.burst
    assert (await cluster.request("POST", "/v1/overrides", role="operator", data=b"x")).status == 400


@pytest.mark.parametrize("tls", ["off_loopback", "always"])
async def test_idle_connections_are_bounded_and_lock_nobody_out(api_system, tmp_path, monkeypatch, tls):
    monkeypatch.setattr(limits, "MAX_ANONYMOUS_CONNECTIONS", 5)
    config_path = initialize_cluster(tmp_path / "cluster", api_system, Layout(shard_count=1, api_count=1), tls=tls)
    async with ApiCluster(config_path, tmp_path) as cluster, cluster.create_client().subscribe() as subscription:
        await cluster.publish()
        await asyncio.wait_for(anext(subscription), TIMEOUT_S)
        sockets = set(cluster.services[0].sockets)
        address = cluster.nodes[0].public_address
        streams = [await asyncio.open_connection(address.host, address.port) for _ in range(30)]
        for reader, _ in streams[:25]:
            with contextlib.suppress(ConnectionResetError):
                assert await asyncio.wait_for(reader.read(), 30) == b""
        assert (await cluster.create_client("operator").get_status()).version == 1
        assert set(cluster.services[0].sockets) == sockets
        for _, writer in streams:
            writer.close()


async def test_an_anonymous_flood_does_not_use_the_limits_of_people_at_its_address(cluster, monkeypatch):
    monkeypatch.setattr(limits, "PUBLIC", RateLimit("public", 1e-9, 1))
    monkeypatch.setattr(limits, "PROMPT_REFUSALS", RateLimit("refusals", 1e-9, 1))
    monkeypatch.setattr(limits, "REFUSAL_DELAY_S", 1000)
    assert (await cluster.request("GET", "/v1/time", role=None)).status == 401
    delayed = asyncio.create_task(cluster.request("GET", "/v1/time", role=None))
    assert (await cluster.request("GET", "/v1/time?unknown=1")).status == 400
    assert not (await asyncio.wait([delayed], timeout=0.2))[0]
    delayed.cancel()


async def test_slow_downloads_block_only_their_own_person(monkeypatch):
    class StalledResponse(SimpleNamespace):
        async def prepare(self, request):
            await request["may_finish"].wait()

        async def write(self, chunk):
            pass

    monkeypatch.setattr(renderer.web, "StreamResponse", StalledResponse)
    sender, chunks, may_finish = renderer.Renderer(), [bytes(2**20)] * 12, asyncio.Event()

    def start_download(name):
        return asyncio.create_task(sender.send({CLIENT_KEY: name, "may_finish": may_finish}, chunks, {}))

    downloads = [start_download(name) for name in ["eve"] * 30 + ["ada"]]
    await wait_until(downloads[-2].done)
    may_finish.set()
    results = await asyncio.gather(*downloads, return_exceptions=True)
    assert [isinstance(result, UnavailableError) for result in results] == [False] * 3 + [True] * 27 + [False]


async def test_people_take_turns_at_the_render_processes(monkeypatch):
    order = []

    async def run_job(self, job):
        order.append(job)
        await asyncio.sleep(0)
        return b""

    monkeypatch.setattr(renderer.JobProcess, "run_job", run_job)
    jobs = renderer.Renderer()
    renders = [jobs.render(number, "eve") for number in range(100)] + [jobs.render("other", "ada")]
    await asyncio.gather(*renders, return_exceptions=True)
    assert order.index("other") <= renderer.PROCESS_COUNT + 1


async def test_a_person_who_has_used_their_cpu_share_waits_only_while_another_subscribes():
    shares, limit, steps = CpuShares(), RateLimit("cpu", 1e-12, 1e-9), []

    async def run_steps():
        try:
            for step in range(3):
                steps.append(step)
                await asyncio.sleep(0)
            return "done"
        except asyncio.CancelledError:
            steps.append("cancelled")
            raise

    with shares.track_socket("eve"):
        assert await shares.run_in_share("eve", limit, run_steps) == "done"
        with shares.track_socket("ada"):
            task = asyncio.create_task(shares.run_in_share("eve", limit, run_steps))
            assert await shares.run_in_share("ada", limits.SOCKET_CPU, lambda: asyncio.sleep(0.05, "done")) == "done"
    task.cancel()
    await asyncio.wait([task])
    assert (steps, task.cancelled()) == ([0, 1, 2, 0, "cancelled"], True)


async def test_a_burst_of_writes_waits_only_while_another_person_subscribes():
    shares, limit = CpuShares(), RateLimit("writes", 1e-6, 2)
    for _ in range(5):
        await shares.wait_for_write("eve", limit)
    with shares.track_socket("ada"):
        tasks = [asyncio.create_task(shares.wait_for_write(name, limit)) for name in ("eve", "eve", "eve", "bob")]
        await tasks[-1]
    assert [task.done() for task in tasks] == [True, True, False, True]
    tasks[2].cancel()
