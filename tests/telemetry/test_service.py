import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.log.entries import Entry
from gridtwin.model.shard_map import create_initial_map
from gridtwin.runtime.config import EstimationConfig
from gridtwin.telemetry.columns import decode_columns, split_frames
from gridtwin.telemetry.crew_reports.core import Cursor
from gridtwin.telemetry.crew_reports.messages import SummaryRequest
from gridtwin.telemetry.frame_queue import FrameQueue
from gridtwin.telemetry.messages import FramesRequest, ProgressRequest, ShardProgress
from gridtwin.telemetry.service import FrameService
from gridtwin.telemetry.table import TelemetryTable
from tests.telemetry.support import GATEWAY_IDS, NOW_US, FrameView, create_payload, create_system


def create_service(min_complete_age_s=0.0, notify_peer=lambda notice: None, expedite_commits=None, lag_ms=0.0):
    clock = SimpleNamespace(get_time_us=lambda: NOW_US)
    node, peer = SimpleNamespace(name="a"), SimpleNamespace(name="b")
    config = SimpleNamespace(shard_count=1, estimation=EstimationConfig(as_of_lag_ms=lag_ms))
    context = SimpleNamespace(
        system=create_system(), shard_map=create_initial_map(2, 1), config=config, node=node, clock=clock
    )
    replica = SimpleNamespace(
        shard=0,
        is_complete=lambda max_age_s: max_age_s >= min_complete_age_s,
        get_cut=lambda: b"cut",
        get_members=lambda: (node, peer),
        get_peer_client=lambda name, channel: SimpleNamespace(notify=notify_peer),
    )
    service = FrameService(context, replica, expedite_commits)
    service.models.active.table = TelemetryTable(service.models.active.layout, [0, 1], NOW_US - 3_000_000)
    return service


async def test_a_replica_whose_proof_of_completeness_is_late_serves_only_as_of_times_that_it_covers():
    service = create_service(min_complete_age_s=0.4)
    assert service._handle_frames(FramesRequest([0], NOW_US - 400_000, [], "")).cut == b"cut"
    with pytest.raises(UnavailableError, match="has not caught up"):
        service._handle_frames(FramesRequest([0], NOW_US - 250_000, [], ""))


async def test_a_peer_can_take_over_frames_whose_as_of_time_is_late():
    peer = create_service()
    request = FramesRequest([0], NOW_US - 1_600_000, [], "")
    create_service(notify_peer=peer._extend_lag)._handle_frames(request)
    peer.models.active.table.advance_time(NOW_US - peer._lag_us)
    assert peer._handle_frames(request).cut == b"cut"
    with pytest.raises(UnavailableError, match="has passed"):
        peer._handle_frames(FramesRequest([1], request.as_of_us, [], ""))


async def test_a_replica_that_may_lack_replayed_entries_gives_no_summary_for_a_crew_report():
    """Q115: its peer's frame had a late status, which the summary lacked."""
    service = create_service()
    service._replica.wait_for_cut = AsyncMock()
    service._replica.is_history_complete = lambda max_age_s: False
    request = SummaryRequest([0], [1], 0, Cursor(None, 0), NOW_US)
    with pytest.raises(UnavailableError, match="may lack entries"):
        await service._summaries.summarize_readings(request)


async def test_a_replica_that_may_lack_acknowledged_entries_scans_no_readings():
    """S1. `log/test_silent_loss.py` tests when a replica is incomplete."""
    service, read_entries = create_service(), Mock()
    service._replica.wait_until_complete = AsyncMock(side_effect=UnavailableError("has not caught up with a peer"))
    with pytest.raises(UnavailableError, match="has not caught up"):
        await service.run_scan(None, read_entries)
    read_entries.assert_not_called()


def add_flushes(service, until_s, readings=()):
    for gateway_id in GATEWAY_IDS:
        payload = create_payload(gateway_id, readings if gateway_id == "gw-a" else (), (until_s - 0.1, until_s))
        service._add_entry(Entry(0, 0, 0, 0, payload))


def create_serving_service(**options):
    service = create_service(**options)
    service.models.active.table.advance_time(NOW_US - 200_000)
    return service


async def test_a_hedge_that_waited_for_a_late_flush_costs_nothing_if_the_usual_replica_answers():
    service = create_service()
    table = service.models.active.table
    table.advance_areas([0], NOW_US - 200_000)
    add_flushes(service, -0.03)
    hedge, usual = (
        asyncio.ensure_future(service._handle_frames(FramesRequest([area], NOW_US - 10_000, [], "", 60.0)))
        for area in (1, 0)
    )
    await asyncio.sleep(0.01)
    add_flushes(service, 0.0)
    await usual
    assert table.area_as_of_us.tolist() == [NOW_US - 10_000, NOW_US - 3_000_000]
    assert (await hedge).cut == b"cut"


async def test_frames_wait_for_the_flushes_that_contain_their_as_of_time():
    service = create_serving_service()
    add_flushes(service, -0.03)
    response = asyncio.ensure_future(service._handle_frames(FramesRequest([0, 1], NOW_US - 10_000, [], "", 60.0)))
    await asyncio.sleep(0.03)
    assert not response.done()
    add_flushes(service, 0.0, [("v", -0.02, 1.5)])
    frames = split_frames([0, 1], decode_columns((await response).columns, {}))
    assert FrameView(frames).get_quantity("v")["value"] == 1.5


async def test_frames_are_built_without_flushes_that_do_not_arrive_in_time():
    service = create_service()
    add_flushes(service, -0.03)
    response = await service._handle_frames(FramesRequest([0, 1], NOW_US - 10_000, [], "", 0.01))
    assert set(decode_columns(response.columns, {}).gateway_age_us) == {20_000}


async def test_frames_wait_for_the_configured_lag_even_if_no_gateway_is_awaited():
    service = create_service(lag_ms=500.0)
    response = asyncio.ensure_future(service._handle_frames(FramesRequest([0], NOW_US - 490_000, [], "", 60.0)))
    await asyncio.sleep(0.03)
    assert not response.done()
    service._context.clock.get_time_us = lambda: NOW_US + 10_000
    assert (await response).cut == b"cut"


async def test_each_response_leaves_before_the_next_is_built():
    queue, events = FrameQueue(lambda: 0), []

    async def build_frames(rank):
        await queue.wait_for_turn(0, 60.0, rank)
        events.append(("built", rank))

    tasks = [asyncio.create_task(build_frames(rank)) for rank in (2, 0, 1)]
    for task, rank in zip(tasks, (2, 0, 1), strict=True):
        task.add_done_callback(lambda _, rank=rank: events.append(("sent", rank)))
    await asyncio.wait(tasks)
    assert events == [(name, rank) for rank in range(3) for name in ("built", "sent")]


async def test_the_urgent_requests_of_one_attempt_expedite_the_commits_once():
    service = create_serving_service(expedite_commits=(expedite_commits := Mock()))
    add_flushes(service, -0.03)
    await service._handle_frames(FramesRequest([0], NOW_US - 20_000, [], "", 0.001))
    expedite_commits.assert_not_called()
    for area in (0, 1):
        await service._handle_frames(FramesRequest([area], NOW_US - 10_000, [], "", 0.001, True))
    expedite_commits.assert_called_once()


async def test_no_commits_are_expedited_while_the_flushes_are_far_behind():
    service = create_serving_service(expedite_commits=(expedite_commits := Mock()))
    add_flushes(service, -0.1)
    await service._handle_frames(FramesRequest([0], NOW_US - 10_000, [], "", 0.01, True))
    expedite_commits.assert_not_called()


async def test_each_step_is_reported_once_and_only_to_the_leader():
    service = create_service()
    add_flushes(service, -0.2, [("v", -0.25, 1.0)])
    assert service._get_progress(ProgressRequest(True, 0)).step_times_us[-1] == NOW_US
    add_flushes(service, -0.1, [("v", -0.15, 1.0)])
    add_flushes(service, -0.02, [("v", -0.05, 0.0)])
    assert service._get_progress(ProgressRequest(False, 0)) == ShardProgress(
        NOW_US - 20_000, [], 20_000, len(GATEWAY_IDS), len(GATEWAY_IDS)
    )
    assert service._get_progress(ProgressRequest(True, 0)).step_times_us == [NOW_US - 50_000]
    assert service._get_progress(ProgressRequest(True, 0)).step_times_us == []


async def test_a_replica_that_takes_over_does_not_find_an_earlier_step_in_later_readings():
    service = create_service()
    add_flushes(service, -1.5, [("v", -1.55, 1.0)])
    service.models.active.table.advance_time(NOW_US - 1_000_000)
    add_flushes(service, -0.5, [("v", -0.55, 0.5)])
    service._get_progress(ProgressRequest(True, 0))
    add_flushes(service, -0.02, [("v", -0.05, 0.5)])
    assert service._get_progress(ProgressRequest(True, 0)).step_times_us == []
