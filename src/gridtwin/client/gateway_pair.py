"""Delivers each batch to both centres of a pair. Neither waits for the other. See journal/two-centres.md."""

import asyncio
import math

import structlog

from gridtwin.client.gateway_channel import Receipt
from gridtwin.client.gateway_clock_verdicts import ClockStamp
from gridtwin.client.gateway_delivery import Delivery
from gridtwin.client.gateway_replay import BacklogSource
from gridtwin.client.gateway_ticker import TickTimer
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.protocol.batch import Batch

MIN_FREE_FRACTION = 0.05
"""Of the spool's file system. One centre's backlog leaves this much for an outage of the other."""
TRIMMED_FRACTION = 0.875
"""Memory is freed down to this fraction of its limit, so that not every new batch causes a search."""
BACKLOG_CHECK_INTERVAL_S = 1.0
WARNING_INTERVAL_S = 60.0

logger = structlog.get_logger()


class PairedDelivery:
    """Has the interface of Delivery that GatewayClient uses.

    Past a limit, the lagging centre loses its oldest batches, but only those that the other has acknowledged. Their
    claims are lost with them, so that centre sees a sequence gap.
    """

    def __init__(self, gateway_id: str, deliveries: dict[str, Delivery], max_backlog_bytes: int) -> None:
        self._gateway_id, self._max_backlog_bytes = gateway_id, max_backlog_bytes
        self._names = {delivery: name for name, delivery in deliveries.items()}
        self._deliveries = first, second = tuple(deliveries.values())
        first.partner, second.partner = second, first
        self.dropped_reading_counts = dict.fromkeys(deliveries, 0)
        self._next_warning_s = self._now_s = 0.0
        self._timer = TickTimer(self._check_backlogs)
        self.timers = [*first.timers, *second.timers, self._timer]

    @property
    def is_connected(self) -> bool:
        return any(item.is_connected for item in self._deliveries)

    @property
    def connection_error(self) -> GridtwinError | None:
        """None while either centre is connected. An error that a retry cannot cure comes only from both."""
        first, second = (item.connection_error for item in self._deliveries)
        if first is None or second is None:
            error = first or second
            return None if error is None or self.is_connected else UnavailableError(str(error))
        return second if isinstance(second, UnavailableError) and not isinstance(first, UnavailableError) else first

    @property
    def unacknowledged_count(self) -> int:
        return max(item.unacknowledged_count for item in self._deliveries)

    @property
    def buffered_bytes(self) -> int:
        return max(item.buffered_bytes for item in self._deliveries)

    @property
    def is_drained(self) -> bool:
        """A centre that is unreachable keeps its backlog."""
        pending = [item for item in self._deliveries if not item.is_drained]
        return not pending or (len(pending) == 1 and not pending[0].is_reachable)

    @property
    def expects_acknowledgement(self) -> bool:
        return any(item.expects_acknowledgement for item in self._deliveries)

    @property
    def is_clock_wrong(self) -> bool:
        """One cluster clock that is wrong must not stop the repetitions for the other centre."""
        judges = [item.judge for item in self._deliveries]
        if not any(judge.is_wrong for judge in judges):
            return False
        return not any(item.is_reachable and not item.is_clock_wrong for item in self._deliveries)

    def can_send(self, now_s: float) -> bool:
        return any(item.can_send(now_s) for item in self._deliveries)

    def find_durable_until_s(self) -> float:
        return min(item.find_durable_until_s() for item in self._deliveries)

    def set_backlog(self, source: BacklogSource | None) -> None:
        for item in self._deliveries:
            item.set_backlog(source)

    def submit_live(self, batch: Batch, stamp: ClockStamp) -> None:
        receipt = Receipt()
        for item in self._deliveries:
            item.submit_live(batch, stamp, receipt)

    def submit_replay(self, batch: Batch, stamp: ClockStamp) -> None:
        receipt = Receipt()
        for item in self._deliveries:
            item.submit_replay(batch, stamp, receipt)

    def make_room(self, max_buffered_bytes: int) -> bool:
        """Return whether new readings fit, after dropping what a centre that lags has in excess."""
        for delivery in self._deliveries:
            if delivery.buffered_bytes > max_buffered_bytes:
                self._trim_memory(delivery, TRIMMED_FRACTION * max_buffered_bytes)
        return self.buffered_bytes <= max_buffered_bytes

    def open_links(self) -> None:
        for item in self._deliveries:
            item.open_links()

    def close_links(self) -> None:
        for item in self._deliveries:
            item.close_links()

    def renew_links(self) -> None:
        for item in self._deliveries:
            item.renew_links()

    async def spool_remaining(self) -> None:
        results = await asyncio.gather(*(item.spool_remaining() for item in self._deliveries), return_exceptions=True)
        if error := next(filter(None, results), None):
            raise error

    async def wait_until_saved(self) -> None:
        for item in self._deliveries:
            await item.wait_until_saved()

    def _check_backlogs(self, now_s: float, _lag_s: float) -> None:
        self._now_s = now_s
        self._timer.set_due_time(now_s + BACKLOG_CHECK_INTERVAL_S)
        for delivery in self._deliveries:
            self._trim_spool(delivery)

    def _trim_memory(self, delivery: Delivery, max_bytes: float) -> None:
        items = [item for item in delivery.list_items() if item.receipt and item.receipt.is_acknowledged]
        for item in sorted(items, key=lambda item: item.submitted_s):
            if delivery.buffered_bytes <= max_bytes:
                break
            if item.batch is not None and item.location is None:
                delivery.finish_item(item)
                self._record_loss(delivery, item.reading_count, "max_buffered_bytes")

    def _trim_spool(self, delivery: Delivery) -> None:
        cold, partner = delivery.cold_segments, delivery.partner
        while (oldest := cold.get_oldest()) is not None and partner is not None:
            is_over_limit = cold.size_bytes > self._max_backlog_bytes
            if not is_over_limit and cold.read_free_fraction() >= MIN_FREE_FRACTION:
                return
            if not oldest.is_reported and oldest.last_submitted_s >= _find_oldest_submission_s(partner):
                return
            cause = "max_backlog_bytes" if is_over_limit else "the free disk space"
            self._record_loss(delivery, cold.discard_oldest().reading_count, cause)

    def _record_loss(self, delivery: Delivery, reading_count: int, limit: str) -> None:
        self.dropped_reading_counts[centre := self._names[delivery]] += reading_count
        if self._now_s >= self._next_warning_s:
            self._next_warning_s = self._now_s + WARNING_INTERVAL_S
            logger.error("centre_backlog_dropped", gateway_id=self._gateway_id, centre=centre, limit=limit)


def _find_oldest_submission_s(delivery: Delivery) -> float:
    """Every batch that was submitted earlier has had its response. Those of an earlier process have the time 0.

    A held batch does not count: it can wait without limit, and stays in the spool for its own centre.
    """
    times_s = [item.submitted_s for item in delivery.list_items() if not item.is_held]
    return min([*times_s, *(item.first_submitted_s for item in delivery.cold_segments.segments)], default=math.inf)
