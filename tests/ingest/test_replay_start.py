"""W751: the start delay of a large backlog's replay must not outlast the program."""

import time

import pytest

from gridtwin.client import gateway_replay
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import create_batches
from tests.ingest.harness import TIMEOUT_S, wait_until
from tests.ingest.test_replay_ticks import BatchSource
from tests.telemetry.support import get_wire_index

LONG_DELAY_S = 1e9


@pytest.fixture(autouse=True)
def lengthen_start_delay(monkeypatch):
    for name in ("START_DELAY_PER_READING_S", "MAX_BACKLOG_START_DELAY_S"):
        monkeypatch.setattr(gateway_replay, name, LONG_DELAY_S)


async def test_a_program_that_has_just_started_replays_without_the_start_delay(shard):
    async with shard.create_client(flush_interval_s=None, backlog=BatchSource()) as client:
        await client.drain(TIMEOUT_S)
    assert shard.read_values("v") == [1.0]


async def test_closing_ends_the_start_delay(shard):
    async with shard.create_client(flush_interval_s=None) as client:
        delivery = client._delivery
        delivery.replay._created_at_s = time.monotonic() - LONG_DELAY_S
        (batch,) = create_batches(get_wire_index("v"), get_system_time_us() - 3_600_000_000, 1.0)
        delivery.submit_replay(batch, client._create_stamp(batch))
        await wait_until(lambda: delivery.replay._open_time_s is not None)
        await client.close(TIMEOUT_S)
    assert shard.read_values("v") == [1.0]
