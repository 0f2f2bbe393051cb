"""Open bugs of model changes. Each is in docs/known-issues.md."""

import numpy as np
import pytest

from gridtwin.history.summaries import SummaryCache
from gridtwin.history.tables import read_past_table
from gridtwin.ingest.points import GatewayPoints
from gridtwin.model.sensors import Position
from gridtwin.protocol.batch import create_batches, encode_batch
from gridtwin.protocol.sensor_table import create_sensor_table
from gridtwin.rollout.successor import build_successor
from gridtwin.telemetry.layout import TableLayout
from gridtwin.verification.model_edits import EditedModel
from tests.estimation.timeline import create_ring_system
from tests.history.test_scans import STREAM_IDS, Log
from tests.rollout.test_translation import store_batches
from tests.telemetry.support import get_time_us


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="C602: only the gateway voids a redefined wire index")
def test_an_undo_revives_no_report_of_a_gateway_that_voids_nothing(tmp_path):
    first = create_ring_system()
    model = EditedModel(first.grid, first.sensors)
    mistaken = model.change_sensor("cb1from", element_index=model.find_branch(6), side=1)
    second = build_successor(first, mistaken.grid, mistaken.sensors)
    third, log = build_successor(second, first.grid, first.sensors), Log(tmp_path)
    for time_s, (system, position) in enumerate([(first, Position.CLOSED), (second, Position.OPEN)]):
        points, time_us = GatewayPoints(system), get_time_us(time_s)
        key = points.gateway_keys["g1"]
        wire_index = create_sensor_table(points.catalog, key).ids.index("cb1from")
        (batch,) = create_batches(np.array([wire_index]), np.array([time_us]), np.array([float(position)]))
        entry = store_batches(points, [encode_batch(batch, 0, time_us)], [key], time_s)
        log.append_entry(STREAM_IDS[0], entry, (time_s - 0.001, time_s), starts_segment=True)
    layout = TableLayout(third)
    table = read_past_table(
        layout, log.view, SummaryCache(layout, log.view, [0]), {0: log.get_cuts()[0]}, get_time_us(2)
    )
    (slot,) = table.arrays.slots[third.sensors.id == b"cb1from"]
    log.view.catalog.close()
    assert (slot["stamp"], slot["value"]) != (get_time_us(0) << 8, Position.CLOSED)
