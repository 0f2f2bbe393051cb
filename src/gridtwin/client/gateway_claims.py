"""Gives a gateway's batches their reported intervals, each starting where the previous one ended, and submits them."""

from collections.abc import Callable
from typing import Any

from gridtwin.client.gateway_clock import ClockState, GatewayClock
from gridtwin.client.gateway_delivery import Delivery
from gridtwin.client.gateway_pair import PairedDelivery
from gridtwin.client.gateway_readings import Flush, ReadingBuffer
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.protocol.batch import MAX_BODY_SIZE, MAX_CLOCK_LEAD_US, Batch, Body


class ClaimChain:
    def __init__(self, clock: GatewayClock, delivery: Delivery | PairedDelivery, start_us: int) -> None:
        self.reported_until_us = start_us
        """Where the next interval starts. Setting it opens a sequence gap."""
        self._clock, self._delivery = clock, delivery
        self._first_refused_us = self._last_refused_us = 0
        """The ends of the claims that were refused since the last accepted one."""

    def record_refusal(self, reported_until_us: int) -> None:
        self._first_refused_us = self._first_refused_us or reported_until_us
        self._last_refused_us = max(self._last_refused_us, reported_until_us)

    def take_refused_gap(self, reported_until_us: int) -> int:
        """Return the end of the gap that refusals leave before the claim up to `reported_until_us`, or 0."""
        if not (reported_until_us and self._first_refused_us):
            return 0
        # Only a single refused claim that is now submitted again leaves no gap.
        is_repeated = self._first_refused_us == self._last_refused_us == reported_until_us
        end_us = 0 if is_repeated else max(self.reported_until_us, self._last_refused_us)
        self._first_refused_us = self._last_refused_us = 0
        return end_us

    def submit_body(self, body: Body, base_time_us: int, reported_until_us: int, token: Any) -> None:
        previous_us, state = self.reported_until_us, self._clock.get_state()
        if len(body) <= MAX_BODY_SIZE and 0 < previous_us <= reported_until_us:
            self.reported_until_us = reported_until_us
            batch = Batch(body, base_time_us, previous_us, reported_until_us, token)
            stamp = self._clock.create_stamp(batch, state, max(base_time_us, reported_until_us))
            self._delivery.submit_live(batch, stamp)
            return
        view = memoryview(body)
        starts = range(0, len(body) or 1, MAX_BODY_SIZE)
        parts = [Batch(view[start : start + MAX_BODY_SIZE], base_time_us, token=token) for start in starts]
        self._submit_parts(parts, reported_until_us, state)

    def submit_readings(
        self, buffer: ReadingBuffer | None, state: ClockState, needs_heartbeat: Callable[[], bool]
    ) -> None:
        """Submit the buffer's readings, and claim the time up to that of `state`."""
        now_us, flush = state.time_us, Flush([], [], [])
        if buffer is not None:
            flush = buffer.take_batches(now_us, self.reported_until_us or now_us, state.epoch_start_us)
        has_claim = flush.invalidations or flush.claimed or needs_heartbeat()
        for batch in flush.unclaimed:
            is_live = -MAX_CLOCK_LEAD_US <= now_us - batch.base_time_us <= MAX_READING_AGE_US
            submit = self._delivery.submit_live if is_live else self._delivery.submit_replay
            submit(batch, self._clock.create_stamp(batch, state))
        if has_claim:
            parts = [*flush.invalidations, *(flush.claimed or [Batch(b"", now_us)])]
            self._submit_parts(parts, now_us, state, len(flush.invalidations), flush.newest_time_us)

    def _submit_parts(
        self,
        parts: list[Batch],
        reported_until_us: int,
        state: ClockState,
        invalidation_count: int = 0,
        newest_time_us: int = 0,
    ) -> None:
        """All parts but the last claim one microsecond, so that the loss of any part is a sequence gap."""
        if reported_until_us:
            if not self.reported_until_us:
                self.reported_until_us = parts[0].base_time_us
            elif reported_until_us < self.reported_until_us - 1_000_000:
                # The clock was set back, or the caller reports in no order: the interval starts again.
                self.reported_until_us = reported_until_us - len(parts)
            for part in parts:
                part.reported_from_us = self.reported_until_us
                self.reported_until_us += 1
                if part is parts[-1]:
                    self.reported_until_us = max(self.reported_until_us, reported_until_us)
                part.reported_until_us = self.reported_until_us
        for index, part in enumerate(parts):
            known_us = newest_time_us if len(part.body) else part.base_time_us
            newest_us = known_us and max(known_us, part.reported_until_us)
            stamp = self._clock.create_stamp(part, state, newest_us, index < invalidation_count)
            self._delivery.submit_live(part, stamp)
