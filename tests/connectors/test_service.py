"""The service, with real ingest servers and the simulator's outstation, and the command that inspects devices."""

import asyncio
import contextlib
import errno
import os
import re
import sys
import threading

import numpy as np
import pytest
from cryptography import x509
from prometheus_client import generate_latest

from gridtwin.client.spool import Spool
from gridtwin.connectors import rules
from gridtwin.connectors.config import GatewayConfig, Iec104Device
from gridtwin.connectors.event_log import EventLog
from gridtwin.connectors.link import TICK_INTERVAL_S
from gridtwin.connectors.metrics import ServiceCollector
from gridtwin.connectors.point_list import parse_point_list
from gridtwin.connectors.service import GatewayService
from gridtwin.connectors.warmup import warm_up_kernels
from gridtwin.errors import GridtwinError, InvalidInputError
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.authority import create_authority
from gridtwin.runtime.profile import ConnectionProfile
from gridtwin.runtime.secret_paths import SecretPaths
from gridtwin.simulator.outstation import Outstation
from tests.connectors.devices import ADDRESSES, Peer
from tests.ingest.harness import start_shard, wait_until
from tests.telemetry.support import CLOSED, OPEN

TLS_OPTIONS = '[devices.tls]\nca_certificate = "ca.crt"\ncertificate = "gateway.crt"\nkey = "gateway.key"\n'
POINTS = "sensor_id,gateway_id,station,address\ncb-change,gw-a,1,1\ncb-second,gw-b,2,1\n"


@pytest.fixture
async def shard(tmp_path):
    warm_up_kernels()
    async with start_shard(tmp_path) as running_shard:
        yield running_shard


@contextlib.asynccontextmanager
async def run_front_end(shard, points=POINTS, **options):
    """Yield a service, and the outstation whose two stations it reports as two gateways."""
    outstation = Outstation({station: np.array([True]) for station in (1, 2)})
    for station in (1, 2):
        set_position(outstation, station, CLOSED)
    async with await outstation.listen(0) as server:
        device = Iec104Device(name="front-end", host="127.0.0.1", port=server.sockets[0].getsockname()[1])
        config = GatewayConfig(devices=[device], spool_directory=str(shard.spool_directory), **options)
        profiles = {
            name: ConnectionProfile(tuple(shard.addresses), shard.get_credential(name)) for name in ("gw-a", "gw-b")
        }
        service = GatewayService(config, parse_point_list(points.encode(), [device]), profiles)
        async with service.run():
            yield service, outstation


def set_position(outstation, station, position):
    outstation.publish_values(station, np.array([0]), position, get_system_time_us())


async def wait_for_position(shard, sensor_id, expected):
    """None stands for a flagged reading."""

    def has_position():
        readings = shard.read_readings(sensor_id)
        return len(readings) and (None if readings["quality"][-1] else readings["value"][-1]) == expected

    await wait_until(has_position)


async def test_one_link_feeds_two_gateways_and_a_stop_voids_both(shard):
    async with run_front_end(shard) as (service, outstation):
        await wait_for_position(shard, "cb-second", CLOSED)
        outstation.mark_not_topical(2)
        set_position(outstation, 1, OPEN)
        await wait_for_position(shard, "cb-change", OPEN)
        await wait_for_position(shard, "cb-second", None)
        metrics = generate_latest(ServiceCollector(service)).decode()
        assert 'gridtwin_field_device_points{device="front-end"} 2.0' in metrics
        assert 'gridtwin_field_gateway_acknowledged_readings_total{gateway="gw-b"}' in metrics
    async with shard.create_client(spool_directory=shard.spool_directory / "gw-a.gateway") as client:
        await client.drain()
    await wait_for_position(shard, "cb-change", None)


async def test_the_verdict_on_a_fast_clock_outlasts_a_restart(shard):
    """D505."""
    async with run_front_end(shard) as (service, outstation):
        await wait_for_position(shard, "cb-change", CLOSED)
        outstation.publish_values(1, np.array([0]), OPEN, get_system_time_us() + 600_000_000)
        await wait_until(lambda: list(shard.spool_directory.glob("*.clocks")))
    async with run_front_end(shard) as (service, outstation):
        await wait_until(lambda: service.readers[0].points.points["has_snapshot"].all())
        counts = service.readers[0].points.outcome_counts
        for station in (1, 2):
            outstation.publish_values(station, np.array([0]), OPEN, get_system_time_us() - 10_000_000)
        await wait_until(lambda: counts[rules.MISTIMED] + counts[rules.LATE] == 2)
        assert counts[rules.MISTIMED] == 1


async def test_readings_that_the_client_refuses_are_kept_and_the_device_waits(shard):
    async with run_front_end(shard) as (service, outstation):
        await wait_for_position(shard, "cb-change", CLOSED)
        client, link = service.gateways[0].client, service.readers[0].link
        client._max_buffered_bytes = -1
        set_position(outstation, 1, OPEN)
        await wait_until(lambda: link.is_suspended and link.session is None)
        set_position(outstation, 1, CLOSED)
        client._max_buffered_bytes = 1 << 20
        await wait_until(lambda: OPEN in shard.read_values("cb-change"))
        await wait_for_position(shard, "cb-change", CLOSED)


async def test_a_gap_of_the_client_makes_the_device_report_again(shard):
    async with run_front_end(shard) as (service, outstation):
        await wait_for_position(shard, "cb-change", CLOSED)
        outstation._stations[1]["value"] = OPEN  # Without an event.
        session = service.readers[0].link.session
        service.gateways[0].client._announce_gap()
        await wait_until(lambda: service.readers[0].link.session is not session)
        await wait_for_position(shard, "cb-change", OPEN)
        assert shard.read_readings("cb-change")["quality"].any()


async def test_an_event_that_the_device_has_handed_over_outlasts_a_crash(shard, monkeypatch):
    async with run_front_end(shard) as (service, outstation):
        await wait_for_position(shard, "cb-change", CLOSED)
        monkeypatch.setattr(service._queues, "take_readings", lambda _: None)  # The process ends before a flush.
        outstation.publish_values(1, np.array([0]), OPEN, trip_us := get_system_time_us())
        await wait_until(lambda: service.readers[0].points.points["value"][0] == OPEN)
        files = {path: path.read_bytes() for path in shard.spool_directory.glob("*.events")}
    assert OPEN not in shard.read_values("cb-change")
    for path, content in files.items():
        path.write_bytes(content)
    async with run_front_end(shard):
        await wait_until(lambda: OPEN in shard.read_values("cb-change"))
        await wait_for_position(shard, "cb-change", CLOSED)
    readings = shard.read_readings("cb-change")
    trusted = readings[(readings["value"] == OPEN) & (readings["quality"] == 0)]
    assert trusted["event_time_us"].tolist() == [trip_us // 1000 * 1000]


async def test_events_outlast_a_full_spool_an_unreachable_cluster_and_a_restart(shard, monkeypatch):
    failures = []

    def fail_write(*_):
        failures.append(OSError(errno.ENOSPC, "No space left on device"))
        raise failures[-1]

    async def trip_in_outage():
        async with run_front_end(shard) as (service, outstation):
            await wait_for_position(shard, "cb-change", CLOSED)
            service.gateways[0].client.disconnect()
            set_position(outstation, 1, OPEN)
            await wait_until(lambda: len(failures) >= 5)  # One each second.

    with monkeypatch.context() as patch:
        patch.setattr(Spool, "write_batches", fail_write)
        with pytest.raises(GridtwinError, match="could not be spooled"):
            await trip_in_outage()
    assert OPEN not in shard.read_values("cb-change")
    header, *rows = POINTS.split()
    async with run_front_end(shard, "\n".join([header, *reversed(rows)])):
        await wait_until(lambda: OPEN in shard.read_values("cb-change"))


@pytest.mark.parametrize("is_connected", [True, False])
async def test_an_event_is_released_once_it_is_acknowledged_or_spooled(shard, is_connected):
    async with run_front_end(shard) as (service, outstation):
        await wait_for_position(shard, "cb-change", CLOSED)
        if not is_connected:
            service.gateways[0].client.disconnect()
        set_position(outstation, 1, OPEN)
        await wait_until(lambda: service.readers[0].points.event_log.released_count == 1)
        is_spooled = any(path.stem.isdecimal() for path in (shard.spool_directory / "gw-a.gateway").iterdir())
        assert OPEN in shard.read_values("cb-change") if is_connected else is_spooled


@pytest.mark.parametrize("may_be_paused", [True, False])
async def test_the_configuration_can_state_that_the_machine_is_never_paused(shard, may_be_paused):
    async with run_front_end(shard, may_be_paused=may_be_paused) as (service, _):
        assert service.gateways[0].client._clock.judges[0].boot.may_be_paused is may_be_paused


async def test_the_failure_of_a_task_ends_the_service(shard, monkeypatch):
    async def fail_sync(_):
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(EventLog, "sync_on_request", fail_sync)
    with pytest.raises(OSError, match="Too many open files"):
        async with run_front_end(shard):
            await wait_until(lambda: False)


@pytest.fixture
def sync_gate(monkeypatch):
    """The event log's syncs wait until the gate is set, and then raise its `error`, if any."""
    gate, fdatasync = threading.Event(), os.fdatasync
    gate.error = None

    def sync_file(descriptor):
        if os.readlink(f"/proc/self/fd/{descriptor}").endswith(".events"):
            gate.wait()
            if gate.error:
                raise gate.error
        fdatasync(descriptor)

    monkeypatch.setattr(os, "fdatasync", sync_file)
    gate.set()
    yield gate
    gate.set()


async def test_an_event_is_acknowledged_only_after_its_sync(shard, sync_gate):
    async with run_front_end(shard) as (_, outstation):
        await wait_for_position(shard, "cb-change", CLOSED)
        await wait_until(lambda: outstation._acknowledged_count == outstation._sent_count)
        sync_gate.clear()
        set_position(outstation, 1, OPEN)
        sent_count = outstation._sent_count
        await wait_until(lambda: OPEN in shard.read_values("cb-change"))
        await asyncio.sleep(2 * TICK_INTERVAL_S)
        assert outstation._acknowledged_count < sent_count
        await wait_for_position(shard, "cb-second", None)  # The device may be holding back later events.
        sync_gate.set()
        await wait_for_position(shard, "cb-second", CLOSED)
        set_position(outstation, 1, CLOSED)
        sent_count = outstation._sent_count
        await wait_until(lambda: outstation._acknowledged_count >= sent_count)


async def test_a_failed_sync_ends_the_connection_without_an_acknowledgement(shard, sync_gate):
    async with run_front_end(shard) as (service, outstation):
        await wait_for_position(shard, "cb-change", CLOSED)
        sync_gate.error = OSError(errno.EIO, "I/O error")
        set_position(outstation, 1, OPEN)
        await wait_until(lambda: "cannot be saved" in service.readers[0].link.error)
        sync_gate.error = None
        await wait_for_position(shard, "cb-change", OPEN)


async def test_a_sensor_of_another_gateway_is_refused_at_the_start(shard):
    with pytest.raises(InvalidInputError, match="gateway_id='gw-a': sensor_id='cb-second'"):
        async with run_front_end(shard, POINTS.replace("gw-b", "gw-a")):
            pass


def write_certificates(directory):
    authority = create_authority(paths := SecretPaths(directory))
    (directory / "ca.crt").write_bytes(paths.ca_certificate.read_bytes())
    for name in ("device", "gateway"):
        subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
        for block in re.findall(
            rb"-----BEGIN.*?-----END[^\n]*\n", authority.issue_certificate(subject, ["rtu.test"])[1], re.DOTALL
        ):
            (directory / f"{name}.{'key' if b'PRIVATE KEY' in block else 'crt'}").write_bytes(block)


async def inspect_peer(directory, protocol, options="", tls_directory=""):
    """Return the exit status and the words of each line."""
    warm_up_kernels()
    addresses = ADDRESSES[protocol]
    (directory / "points.csv").write_text(
        f"sensor_id,gateway_id,address,scale,invert\nv,g,{addresses[0]},0.5,\ncb,g,{addresses[7]},,yes\n"
    )
    async with Peer(protocol, tls_directory) as peer:
        await peer.apply_states([([220, 2, 3, 4, 5, 6, 7], [True, True, True])])
        (directory / "gateway.toml").write_text(
            f'points = "points.csv"\n[[devices]]\nname = "d"\nprotocol = "{protocol}"\nhost = "127.0.0.1"\n'
            f"port = {peer.port}\ntimeout_s = 3\n{options}"
        )
        command = sys.executable, "-m", "gridtwin", "gateway", "inspect", directory / "gateway.toml"
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
        output = (await process.communicate())[0].decode()
    return process.returncode, [line.split() for line in output.splitlines()]


@pytest.mark.parametrize("protocol", ADDRESSES)
async def test_inspect_shows_values_and_unmapped_points_over_tls_where_the_protocol_has_it(tmp_path, protocol):
    write_certificates(tmp_path)
    tls = TLS_OPTIONS + 'server_name = "rtu.test"'
    status, lines = await inspect_peer(tmp_path, protocol, *(() if protocol == "c37118" else (tls, str(tmp_path))))
    ends = {line[1]: line[-2:] for line in lines[2:]}
    assert status == 0, lines
    assert (ends[ADDRESSES[protocol][0]], ends[ADDRESSES[protocol][7]]) == (["v", "110"], ["cb", "open"])
    assert ends[ADDRESSES[protocol][1]][-1] == "(unmapped)"


async def test_a_certificate_for_another_name_is_refused(tmp_path):
    write_certificates(tmp_path)
    status, lines = await inspect_peer(tmp_path, "dnp3", TLS_OPTIONS, str(tmp_path))
    assert status == 1
    assert "mismatch" in " ".join(lines[-1])
