from types import SimpleNamespace

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.telemetry.messages import FramesRequest
from gridtwin.telemetry.service import FrameService
from gridtwin.telemetry.table import TelemetryTable
from tests.telemetry.support import NOW_US, create_system


async def test_a_replica_whose_proof_of_completeness_is_late_serves_only_as_of_times_that_it_covers():
    clock = SimpleNamespace(get_time_us=lambda: NOW_US)
    context = SimpleNamespace(
        system=create_system(), config=SimpleNamespace(shard_count=1), node=SimpleNamespace(name="log"), clock=clock
    )
    replica = SimpleNamespace(shard=0, is_complete=lambda max_age_s: max_age_s >= 0.4, get_cut=lambda: b"cut")
    service = FrameService(context, replica)
    service._table = TelemetryTable(service.layout, [0, 1], NOW_US - 1_000_000)
    assert service._handle_frames(FramesRequest([0], NOW_US - 400_000, [])).cut == b"cut"
    with pytest.raises(UnavailableError, match="has not caught up"):
        service._handle_frames(FramesRequest([0], NOW_US - 250_000, []))
