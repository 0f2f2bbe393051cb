"""The replay channel of a gateway: it sends old batches on credit, on a connection of its own."""

import random
import time
from typing import TYPE_CHECKING, Protocol

import structlog

from gridtwin.client.gateway_addresses import AddressBook
from gridtwin.client.gateway_channel import SPOOL_DELAY_S, Channel, Item
from gridtwin.client.gateway_clock import convert_time_us
from gridtwin.client.gateway_congestion import ReplayWindow
from gridtwin.client.gateway_link import SslContextSource
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import MAX_READING_COUNT, READING_SIZE, Batch
from gridtwin.protocol.gateway_sockets import read_queue_delay_s

if TYPE_CHECKING:
    from gridtwin.client.gateway_delivery import Delivery

REPLAY_TIMEOUT_S = 5.0
MAX_REPLAY_START_DELAY_S = 1.0
"""Replay connections open at a random time within this delay, after the live connections of a reconnection storm."""
START_DELAY_PER_READING_S = 2e-4
MAX_BACKLOG_START_DELAY_S = 5.0
"""A large backlog lengthens that delay. It takes minutes anyway, and all gateways may have had its outage.
The delay never exceeds the client's age, or a program that runs for seconds would replay nothing."""
REPLAY_IDLE_TIMEOUT_S = 10.0


logger = structlog.get_logger()


class BacklogSource(Protocol):
    """Old readings that are produced only when there is credit for them."""

    @property
    def remaining_reading_count(self) -> int: ...

    def read_batch(self, max_reading_count: int) -> Batch | None:
        """Remove and return the next batch, or None if there is none."""


class ReplayChannel(Channel):
    name: wire.Channel = "replay"
    timeout_s = REPLAY_TIMEOUT_S

    def __init__(self, delivery: "Delivery", addresses: AddressBook, get_ssl_context: SslContextSource) -> None:
        super().__init__(delivery, addresses, get_ssl_context)
        self.source: BacklogSource | None = None
        self._queued_reading_count = 0
        self._request_time_s: float | None = None
        self._created_at_s = time.monotonic()
        self._open_time_s: float | None = None
        self._active_time_s = 0.0
        self._credit = 0
        self._link_window = ReplayWindow()

    @property
    def remaining_reading_count(self) -> int:
        """Counts an empty batch as one reading, as credits do."""
        spooled_count = self.delivery.cold_segments.reading_count
        return self._queued_reading_count + spooled_count + (self.source.remaining_reading_count if self.source else 0)

    @property
    def needs_every_tick(self) -> bool:
        """It does not while it awaits credit, as nearly all gateways of a reconnection storm do, or has no work."""
        if self._open_time_s is not None and self._open_time_s > time.monotonic() + MAX_REPLAY_START_DELAY_S:
            return False
        if self._request_time_s is not None and self.link.is_open and not self.link.is_changing:
            return False
        return bool(
            self.link.is_open or self.queue or self.remaining_reading_count or self.delivery.cold_segments.segments
        )

    def enqueue_item(self, item: Item) -> None:
        self.queue.append(item)
        self._queued_reading_count += item.reading_count or 1
        item.is_waiting_for_credit = True
        self.request_tick()
        self.delivery.unload_item(item)

    def can_send(self, now_s: float) -> bool:
        while self.queue and self.queue[0].is_done:
            self.queue.popleft()
        judge_stamp = self.delivery.judge.judge_stamp
        return super().can_send(now_s) and not (self.queue and judge_stamp(self.queue[0].stamp).is_undecided)

    def discount_item(self, item: Item) -> None:
        """`item` no longer waits for credit."""
        self._queued_reading_count -= item.reading_count or 1
        item.is_waiting_for_credit = False
        if not self._queued_reading_count:
            self.queue.clear()

    def handle_connection(self, welcome: wire.Welcome) -> None:
        self._request_time_s, self._credit = None, 0
        self.handle_tick(time.monotonic())

    def handle_acknowledgement(self, batch_id: int) -> None:
        if (item := self.in_flight.get(batch_id)) is not None:
            connections = filter(None, (self.link.connection, self.delivery.live.link.connection))
            delay_s = max((read_queue_delay_s(connection.socket) for connection in connections), default=0.0)
            self._link_window.record_acknowledgement(item.message_size, self.in_flight_bytes, delay_s)
        super().handle_acknowledgement(batch_id)
        self._use_credit(time.monotonic())

    def handle_tick(self, now_s: float) -> None:
        remaining_count = self.remaining_reading_count
        if remaining_count or self.in_flight:
            self._active_time_s = now_s
        elif now_s - self._active_time_s > REPLAY_IDLE_TIMEOUT_S:
            self.link.close()
            self._link_window = ReplayWindow()
        if self.link.is_open:
            self.link.handle_tick(now_s)
        elif remaining_count and self.delivery.live.is_healthy(now_s):
            self._open_link(remaining_count, now_s)
        self._use_credit(now_s)
        remaining_count = self.remaining_reading_count
        if remaining_count and self._credit <= 0 and self._request_time_s is None and self.can_send(now_s):
            self._request_time_s = now_s
            self.write_message(wire.encode_control(wire.Backlog(remaining_count)))

    def end_start_delay(self) -> None:
        """Open the link within MAX_REPLAY_START_DELAY_S, whatever the size of the backlog."""
        self._open_time_s = 0.0
        self.request_tick()

    def _open_link(self, remaining_count: int, now_s: float) -> None:
        if self._open_time_s is None:
            max_delay_s = min(START_DELAY_PER_READING_S * remaining_count, MAX_BACKLOG_START_DELAY_S)
            self._open_time_s = now_s + random.uniform(0.0, min(max_delay_s, now_s - self._created_at_s))
        if self._open_time_s <= now_s + MAX_REPLAY_START_DELAY_S:
            self._open_time_s = None
            self.link.open(random.uniform(0.0, MAX_REPLAY_START_DELAY_S))

    def get_response_wait_s(self, now_s: float) -> float:
        credit_wait_s = 0.0 if self._request_time_s is None else now_s - self._request_time_s
        return max(credit_wait_s, super().get_response_wait_s(now_s))

    def handle_control(self, message: wire.Refusal | wire.Rejection | wire.Credit) -> None:
        if not isinstance(message, wire.Credit):
            super().handle_control(message)
            return
        now_s = time.monotonic()
        credit = message.reading_count
        if credit <= 0:  # The node is running, and the request keeps its position in the queue.
            self._request_time_s = self._request_time_s and now_s
            return
        self._request_time_s, self._credit = None, credit
        self._use_credit(now_s)
        self.handle_tick(now_s)
        self.request_tick()

    def _use_credit(self, now_s: float) -> None:
        """Send as much of the credit as the window allows. The rest waits for acknowledgements."""
        if self._credit <= 0:
            return
        messages = []
        while self._credit > 0 and self.can_send(now_s):
            free_bytes = self._link_window.size_bytes - self.in_flight_bytes
            if free_bytes < self._link_window.size_bytes / 4:
                break
            if (item := self._take_item(min(self._credit, int(free_bytes) // READING_SIZE), now_s)) is None:
                self._credit = 0
                break
            if (verdict := self.delivery.judge.judge_stamp(item.stamp)).is_undecided:
                self.enqueue_item(item)
                break
            messages.append(self.encode_item(item, verdict, now_s))
            self._credit -= item.reading_count or 1
        if not self.remaining_reading_count:
            messages.append(wire.encode_control(wire.Backlog(0)))
            self._credit = 0
        self.write_message(b"".join(messages))

    def _take_item(self, credit: int, now_s: float) -> Item | None:
        while self.queue or self.delivery.cold_segments.load_oldest():
            item = self.queue.popleft()
            if not item.is_done:
                self.discount_item(item)
                try:
                    if self.delivery.load_item(item):
                        return item
                except OSError as error:
                    logger.error("spool_read_failed", error=str(error))
                    self.enqueue_item(item)
                    self.retry_time_s = now_s + SPOOL_DELAY_S
                    return None
        if self.source is None or not self.delivery.may_read_source():
            return None
        if (batch := self.source.read_batch(min(credit, MAX_READING_COUNT))) is None:
            return None
        for name in ("base_time_us", "reported_from_us", "reported_until_us"):
            setattr(batch, name, convert_time_us(name, getattr(batch, name)))
        return self.delivery.create_source_item(batch, now_s)
