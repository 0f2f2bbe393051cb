"""Forwarding that a rebuild, a restore or a second move has interrupted."""

from unittest.mock import AsyncMock, MagicMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.ingest.moved_gateways import BatchCopier
from gridtwin.ingest.points import GatewayPoints
from gridtwin.model.sensors import SensorKind
from gridtwin.protocol.batch import HEADER_DTYPE
from gridtwin.rollout import move_recovery
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.messages import STORED_READING_DTYPE
from gridtwin.telemetry.override_keys import list_later_keys
from gridtwin.telemetry.overrides import Override, encode_override
from gridtwin.telemetry.queries import ReadingPage, TelemetryQueries
from gridtwin.telemetry.status_records import forward_report_evidence
from gridtwin.telemetry.table import TelemetryTable
from tests.rollout.test_moved_gateways import create_tied_model, list_sensor_rows

ACTIVATION_US = 10**15


@pytest.fixture
def twice_moved_system(small_system):
    system = small_system
    for area in (1, 0):
        model = create_tied_model(small_system, 0, area)
        system = SUCCESSOR
    return system


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_a_mark_reaches_every_later_key_unless_the_report_ended(small_system, twice_moved_system, is_withdrawn):
    sensor = int(list_sensor_rows(small_system, 0, SensorKind.BREAKER)[0])
    report = Override("breaker_position", sensor, "a", "b", ACTIVATION_US - 2, ACTIVATION_US + 10**9, "open")
    table = TelemetryTable(TableLayout(small_system), [0], ACTIVATION_US)
    table.add_entry(encode_override(replace(report, overruled_at_us=ACTIVATION_US - 1)))
    queries = TelemetryQueries(twice_moved_system, shards := AsyncMock(shard_count=2))
    queries.list_sensor_overrides = AsyncMock(return_value=[] if is_withdrawn else [report])
    await forward_report_evidence(table, [0], lambda: queries, 0.0)
    keys = sorted(call.args[1].override.sensor_index for call in shards.call.call_args_list)
    assert keys == ([] if is_withdrawn else list_later_keys(queries.catalog, sensor))


async def test_readings_reach_every_later_key(twice_moved_system, monkeypatch):
    readings, points = np.zeros(1, STORED_READING_DTYPE), GatewayPoints(twice_moved_system)
    readings["event_time_us"] = ACTIVATION_US
    monkeypatch.setattr(TelemetryQueries, "read_readings", AsyncMock(return_value=ReadingPage(readings, None)))
    copier = BatchCopier(shards := AsyncMock(shard_count=2), Mock())
    await copier.forward_readings(points, [0], ACTIVATION_US, ACTIVATION_US, lambda: twice_moved_system)
    headers = [np.frombuffer(call.args[1].payload, HEADER_DTYPE, 1)[0] for call in shards.call.call_args_list]
    gateway_ids = points.catalog.gateways.id
    _, second_key, third_key = np.flatnonzero(gateway_ids == gateway_ids[0])
    assert {header["gateway_index"] for header in headers} == {second_key, third_key}


@pytest.mark.parametrize("cause", [None, "restore", "cancellation", "incomplete_table"])
async def test_only_interrupted_forwarding_is_repeated(tmp_path, monkeypatch, cause):
    for name in ("ShardClient", "BlobStore", "PointCatalog", "GatewayPoints", "intersect_cuts"):
        monkeypatch.setattr(move_recovery, name, Mock())
    monkeypatch.setattr(move_recovery, "VersionReader", lambda *_: AsyncMock())
    monkeypatch.setattr(move_recovery, "has_gateway_left", has_gateway_left := Mock(return_value=False))
    context = MagicMock(data_directory=tmp_path)
    context.models.list_activations = AsyncMock(return_value=[None, Mock(first_as_of_us=ACTIVATION_US)])
    context.models.active_since_us = context.clock.get_time_us.return_value = ACTIVATION_US * (cause == "restore")
    frames = Mock(is_forwarding=False, cancelled_forwarding_count=int(cause == "cancellation"))
    frames.has_evaluated_omissions.return_value = cause != "incomplete_table"
    recovery = move_recovery.MoveRecovery(context, AsyncMock(shard=0), frames, Mock(is_forwarding=False))
    await recovery.load_progress()
    context.models.active_since_us = ACTIVATION_US
    await recovery._finish_forwarding(ACTIVATION_US)
    assert has_gateway_left.called == (cause is not None)
