"""A gateway that awaits replay credit must cost its process no more than one without a backlog."""

import time

from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import create_batches
from tests.ingest.harness import TIMEOUT_S, wait_until
from tests.telemetry.support import get_wire_index


class BatchSource:
    def __init__(self):
        self.batches = create_batches(get_wire_index("v"), get_system_time_us() - 3_600_000_000, 1.0)

    @property
    def remaining_reading_count(self):
        return len(self.batches)

    def read_batch(self, _):
        return self.batches.pop() if self.batches else None


async def test_a_gateway_skips_ticks_while_it_awaits_credit_and_then_replays(shard, monkeypatch):
    acknowledged = []
    async with shard.create_client(flush_interval_s=None, on_acknowledged=acknowledged.append) as client:
        delivery = client._delivery
        timer = delivery._timer
        with monkeypatch.context() as patch:
            patch.setattr("gridtwin.ingest.admission.MAX_REPLAY_PENDING_BYTES", 0)
            client.set_backlog(source := BatchSource())
            await wait_until(lambda: delivery.replay._request_time_s is not None)
            await wait_until(lambda: timer._due_times_s[timer._index] > time.monotonic())
            assert source.batches
        await wait_until(lambda: acknowledged)
        await client.drain(TIMEOUT_S)
