"""A what-if node's N-1 service when a version cannot be read, with a stub for the reader and the solver."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest

from gridtwin.errors import UnavailableError
from gridtwin.protocol.contingencies import BaseCaseSummary, ContingencyRequest
from gridtwin.whatif.contingencies import service as service_module
from gridtwin.whatif.contingencies.messages import GetContinuousRuns, GetRequestedRun, Page, ShareResult

TIMEOUT_S = 60
OLD_VERSION = 1


@pytest.fixture
async def node(monkeypatch):
    for name in ("FIRST_RUN_DELAY_S", "MIN_RUN_INTERVAL_S", "RETRY_DELAY_S", "REOPEN_DELAY_S"):
        monkeypatch.setattr(service_module, name, 0.01, raising=False)
    monkeypatch.setattr(service_module, "resolve_outages", lambda *_: None)
    handlers, versions, context, reader = {}, itertools.count(100), MagicMock(), AsyncMock()
    control = SimpleNamespace(is_readable=False, send=lambda message: handlers[type(message)](message))
    context.server.register, context.node.name = handlers.__setitem__, "whatif-0"
    context.config.get_nodes.return_value, context.config.contingencies.cores_per_node = [], 1
    reader.get_manifest.side_effect = lambda version: SimpleNamespace(version=version, as_of_us=0)
    reader.get_head.side_effect = lambda: SimpleNamespace(version=next(versions))
    reader.load_model.return_value = SimpleNamespace(partition=SimpleNamespace(area_count=1))

    def read_areas(manifest, _):
        if manifest.version == OLD_VERSION and not control.is_readable:
            raise UnavailableError("no replica answers")
        return []

    async def solve_share(job):
        await asyncio.sleep(0)
        summary = BaseCaseSummary(version=job.request.version, as_of=None, base_state_sha256="", outage_count=0)
        return msgspec.msgpack.encode(ShareResult(summary, [], 0.0))

    reader.read_areas.side_effect = read_areas
    service = service_module.ContingencyService(context, reader)
    service._process.run_job = solve_share
    task = asyncio.create_task(service.run())
    yield control
    task.cancel()


async def request_run(node, version):
    message = GetRequestedRun(ContingencyRequest(version), Page(0, 0), starts=True, wait_s=0.05)
    return (await node.send(message)).run


async def test_a_run_on_an_unreadable_version_holds_up_no_other_run(node, monkeypatch):
    monkeypatch.setattr(service_module, "MAX_FAILURE_COUNT", 1e9)
    assert (await request_run(node, OLD_VERSION)).status == "queued"
    async with asyncio.timeout(TIMEOUT_S):
        while (await request_run(node, 2)).status != "done":
            pass
        finished_versions = set()
        while len(finished_versions) < 3:
            await asyncio.sleep(0.01)
            if run := (await node.send(GetContinuousRuns(Page(0, 0)))).finished:
                finished_versions.add(run.version)
    assert (await request_run(node, OLD_VERSION)).status == "queued"


async def test_such_a_run_ends_with_its_cause_and_an_equal_request_solves_it_later(node):
    async with asyncio.timeout(TIMEOUT_S):
        while (run := await request_run(node, OLD_VERSION)).status != "done":
            pass
        assert run.verdict == "incomplete"
        assert "no replica answers" in run.warnings[0]
        node.is_readable = True
        while (run := await request_run(node, OLD_VERSION)).verdict != "secure":
            await asyncio.sleep(0.01)
    assert run.warnings == []
