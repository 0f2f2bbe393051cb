"""The doubts about a substation's breakers follow it to another area."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np

from gridtwin.estimation.checkpoints import read_status_doubts
from gridtwin.estimation.estimator import Estimator
from gridtwin.history.estimator import split_state
from gridtwin.model.system import get_gateway_areas
from gridtwin.pipeline import moved_elements
from gridtwin.pipeline.worker import Worker, WorkerModel, _adopt_handovers, _Generation
from gridtwin.telemetry.crew_reports.watches import find_breaker
from gridtwin.versions.reader import AreaRecord
from tests.estimation.test_status_latch import lose_supply_after_a_hidden_trip
from tests.rollout.test_moved_gateways import create_tied_model
from tests.rollout.test_successor import build_next


def list_doubted_keys(checkpoints):
    return sorted(key for item in checkpoints for key in read_status_doubts(item)["key"].tolist())


async def test_a_worker_adopts_the_doubts_of_a_breaker_that_has_left_another_area(monkeypatch):
    timeline = lose_supply_after_a_hidden_trip(2, 8)
    old, checkpoints = timeline.system, timeline.samples[-1].checkpoints
    gateway = int(np.flatnonzero(old.sensors.gateway_id == b"g9")[0])
    new = build_next(old, create_tied_model(old, gateway, 1 - get_gateway_areas(old)[gateway]))
    keys = list_doubted_keys(checkpoints)
    assert any(find_breaker(old, key)[1] != find_breaker(new, key)[1] for key in keys)
    records = [AreaRecord(area, None, b"", b"", b"", True, checkpoint=item) for area, item in enumerate(checkpoints)]

    async def read_areas(_base, areas):
        return [records[area] for area in areas]

    async def read_part(_part):
        return records

    worker, model = Worker.__new__(Worker), WorkerModel(new, Estimator(new), Mock(), Mock())
    worker._reader = SimpleNamespace(read_areas=read_areas, read_part=read_part, load_model=AsyncMock(return_value=old))
    states = list(split_state(old, timeline.samples[-1].state))
    monkeypatch.setattr(moved_elements, "decode_area", lambda record: states[record.area])
    worker.models = SimpleNamespace(values={})
    base = SimpleNamespace(model_hash=old.content_hash, parts=[Mock(areas=[0, 1])])
    generation = _Generation(model, (0, 0), ["worker"], 0, np.zeros(2, np.int32), base, {0: b"", 1: b""}, Mock())
    worker._read_base(generation)
    await asyncio.gather(*generation.reads)
    _adopt_handovers(generation, {})
    assert list_doubted_keys(model.estimator.create_checkpoints([0, 1]).values()) == keys
