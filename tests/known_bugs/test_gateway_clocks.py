"""Open bugs of gateway clocks. Each is in docs/known-issues.md."""

import pytest

from gridtwin.model.times import get_system_time_us
from tests.ingest.harness import TIMEOUT_S, start_shard
from tests.ingest.test_client_claims import force_repetition, list_trusted_positions
from tests.telemetry.support import CLOSED, OPEN


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Z50: a crash loses the record of repetitions")
async def test_a_trip_that_is_reported_after_a_crash_is_one_change(tmp_path):
    async with start_shard(tmp_path) as shard:
        async with shard.create_client(spool_directory=shard.spool_directory) as client:
            client.report("cb-change", "closed", get_system_time_us() - 2_000_000)
            await client.drain(TIMEOUT_S)
            await force_repetition(shard, client, trip_us := get_system_time_us())
        (shard.spool_directory / "repetitions.json").unlink()  # Only `close` writes it.
        async with shard.create_client(spool_directory=shard.spool_directory) as client:
            for time_us in (trip_us, None):
                client.report("cb-change", "open", time_us)
            await client.drain(TIMEOUT_S)
        assert list_trusted_positions(shard) == [CLOSED, OPEN]
