"""The batches in flight on one link of a gateway, and the live channel, which sends the newest first."""

import math
import random
import time
from collections import deque
from typing import TYPE_CHECKING, Any

import msgspec
import structlog

from gridtwin.client.gateway_addresses import AddressBook
from gridtwin.client.gateway_clock_verdicts import ClockStamp, Verdict
from gridtwin.client.gateway_link import Link, SslContextSource
from gridtwin.client.gateway_translation import Translation
from gridtwin.client.spool import Location
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import Batch

if TYPE_CHECKING:
    from gridtwin.client.gateway_delivery import Delivery

LIVE_TIMEOUT_S = 0.2
SLOW_NODE_FACTOR = 5.0
SPOOL_DELAY_S = 1.0
MAX_LIVE_AGE_S = 3.0
"""A batch that has waited longer than this moves to the replay channel."""
MAX_IN_FLIGHT_BYTES = 8 << 20
MAX_IN_FLIGHT_COUNT = 4096
"""A refusal lowers this limit to one batch, and each prompt acknowledgement raises it by one."""
MAX_QUEUE_DELAY_S = 0.5
"""An acknowledgement that takes this much longer than the fastest one halves the batches in flight."""
MIN_LATENCY_DRIFT = 0.25
"""The fastest time rises by this many seconds per second, since a link or a disk can be slow without being full."""
MAX_PROMPT_LAG_S = 0.02
MAX_PROMPT_QUEUE_DELAY_S = 0.05
SWITCH_IN_FLIGHT_COUNT = 4
"""The limit after leaving a node that was slow. If all are, a larger resend would only grow old in the next socket."""

logger = structlog.get_logger()


class Receipt(msgspec.Struct, gc=False):
    """Shared by the items of one batch for two centres, so that the application hears of the first response only."""

    is_acknowledged: bool = False
    is_rejected: bool = False


class Item(msgspec.Struct, gc=False, eq=False):
    batch: Batch | None
    """None while the only copy is in the spool."""
    reading_count: int
    message_size: int
    submitted_s: float
    stamp: ClockStamp
    token: Any = None
    sent_s: float = 0.0
    location: Location | None = None
    is_done: bool = False
    is_waiting_for_credit: bool = False
    translation: Translation | None = None
    """The last one for which another item has taken over the readings that the cluster does not know."""
    is_held: bool = False
    """The cluster knows none of its sensors."""
    source_location: Location | None = None
    """Of the batch that this one was split from. It is retained until this one is spooled or done."""
    receipt: Receipt | None = None


class Channel:
    """The batches in flight on one link."""

    name: wire.Channel
    timeout_s: float

    def __init__(self, delivery: "Delivery", addresses: AddressBook, get_ssl_context: SslContextSource) -> None:
        self.delivery = delivery
        self.link = Link(self, self.name, addresses, get_ssl_context, self.timeout_s)
        self.queue: deque[Item] = deque()
        self.in_flight: dict[int, Item] = {}
        self.in_flight_bytes = 0
        self.retry_time_s = 0.0
        """Applies to every replica. That of an unavailable node is kept with its connection."""
        self.lag_s = 0.0
        self._abandoned: dict[int, Item] = {}
        """By batch ID, what was in flight on a connection when the link left it. That node can still answer."""
        self._batch_id = 0
        self._window = MAX_IN_FLIGHT_COUNT
        self._min_latency_s = math.inf
        self._queue_delay_s = 0.0
        """By how much the last acknowledgement took longer than the fastest one."""
        self._response_time_s = 0.0
        self._sync_pending_s = 0.0
        """When the node last said that only the shard's disks delay its responses. The timeouts restart then."""

    def create_hello(self) -> wire.Hello:
        hello = self.delivery.callbacks.create_hello(self.delivery, self.name)
        return msgspec.structs.replace(hello, accepts_moves=True, proves_clock=True)

    def has_batches_in_flight(self) -> bool:
        return bool(self.in_flight)

    def request_tick(self) -> None:
        self.delivery.request_tick()

    def is_prompt(self) -> bool:
        return self.lag_s < MAX_PROMPT_LAG_S and self._queue_delay_s < MAX_PROMPT_QUEUE_DELAY_S

    def record_cluster_time(self, time_us: int, requested_at_us: int) -> None:
        self.delivery.record_cluster_time(time_us, requested_at_us)

    def read_gateway_time_us(self) -> int:
        return self.delivery.judge.clock.read_time_us()

    def get_response_wait_s(self, now_s: float) -> float:
        for item in self.in_flight.values():
            wait_s = now_s - self._get_wait_start_s(item) - 2 * self.lag_s
            # A node that still answers is only slow, as its peers may be too, and gets a longer timeout.
            return max(self.get_silence_s(now_s), wait_s / SLOW_NODE_FACTOR)
        return 0.0

    def get_silence_s(self, now_s: float) -> float:
        for item in self.in_flight.values():
            return now_s - max(self._get_wait_start_s(item), self._response_time_s) - 2 * self.lag_s
        return 0.0

    def get_earliest_timeout_s(self, now_s: float) -> float:
        """Return a time before which `get_response_wait_s` cannot exceed `timeout_s`, whatever is sent meanwhile."""
        for item in self.in_flight.values():
            start_s = max(item.sent_s, self._sync_pending_s)
            silence_end_s = max(start_s, self._response_time_s) + self.timeout_s
            return min(silence_end_s, start_s + SLOW_NODE_FACTOR * self.timeout_s)
        return now_s + self.timeout_s

    def _get_wait_start_s(self, item: Item) -> float:
        return max(item.sent_s, self._get_retry_time_s(), self._sync_pending_s)

    def handle_sync_pending(self) -> None:
        self._sync_pending_s = time.monotonic()

    def _get_retry_time_s(self) -> float:
        connection = self.link.connection
        return self.retry_time_s if connection is None else max(self.retry_time_s, connection.retry_time_s)

    def can_send(self, now_s: float) -> bool:
        return (
            (connection := self.link.connection) is not None
            and self.retry_time_s <= now_s >= connection.retry_time_s
            and self.in_flight_bytes < MAX_IN_FLIGHT_BYTES
            and len(self.in_flight) < self._window
        )

    def encode_item(self, item: Item, verdict: Verdict, now_s: float) -> bytes:
        """Register `item` as in flight and return its message."""
        assert item.batch is not None
        self._batch_id = batch_id = (self._batch_id + 1) & 0xFFFFFFFF
        batch = item.batch if self.delivery.translation is None else self.delivery.translate_item(item)
        message = self.delivery.judge.encode_batch(batch, batch_id, item.stamp, verdict)
        item.sent_s = now_s
        self.in_flight[batch_id] = item
        self.in_flight_bytes += item.message_size
        return message

    def write_message(self, message: bytes) -> None:
        if message and self.link.connection is not None:
            self.link.connection.transport.write(message)

    def handle_connection(self, welcome: wire.Welcome) -> None:
        raise NotImplementedError

    def handle_disconnection(self) -> None:
        if self.get_response_wait_s(time.monotonic()) > self.timeout_s:
            self._window = min(self._window, SWITCH_IN_FLIGHT_COUNT)
        for item in self.in_flight.values():
            if not item.is_done:
                self.enqueue_item(item)
        self._abandoned = {
            batch_id: item
            for batch_id, item in [*self._abandoned.items(), *self.in_flight.items()][-MAX_IN_FLIGHT_COUNT:]
            if not item.is_done
        }
        self.in_flight.clear()
        self.in_flight_bytes = 0

    def enqueue_item(self, item: Item) -> None:
        raise NotImplementedError

    def handle_acknowledgement(self, batch_id: int) -> None:
        item = self.in_flight.pop(batch_id, None)
        if item is None:
            item = self._abandoned.pop(batch_id, None)
        else:
            now_s = time.monotonic()
            latency_s = now_s - item.sent_s
            min_latency_s = self._min_latency_s + MIN_LATENCY_DRIFT * (now_s - self._response_time_s)
            self._min_latency_s = latency_s if latency_s < min_latency_s else min_latency_s
            self._response_time_s, self._queue_delay_s = now_s, latency_s - self._min_latency_s
            if self._queue_delay_s - 2 * self.lag_s < MAX_QUEUE_DELAY_S:
                self._window += self._window < MAX_IN_FLIGHT_COUNT
            elif item.sent_s > self._sync_pending_s:  # Otherwise the disks were slow, and the link may not be.
                self._window = min(self._window, len(self.in_flight) // 2 + 1)
            self.in_flight_bytes -= item.message_size
        if item is not None and (batch := item.batch) is not None:
            self.delivery.finish_item(item)
            if (receipt := item.receipt) is not None:
                if receipt.is_acknowledged:
                    return
                receipt.is_acknowledged = True
            if self.delivery.callbacks.on_acknowledged is not None:
                stored = batch if item.translation is None else item.translation.split_batch(batch)[0]
                self.delivery.callbacks.on_acknowledged(stored)

    def handle_control(self, message: wire.Refusal | wire.Rejection | wire.Credit) -> None:
        if isinstance(message, wire.Credit):
            return
        callbacks = self.delivery.callbacks
        if (item := self.in_flight.get(message.batch_id)) is None:
            # The batch is being sent again already, and that copy gets the same rejection.
            item = self._abandoned.pop(message.batch_id, None)
            if item and item.batch and isinstance(message, wire.Refusal) and callbacks.on_refused is not None:
                callbacks.on_refused(item.batch, message)
            return
        self._response_time_s = time.monotonic()
        if isinstance(message, wire.Refusal) or message.is_whole_batch:
            del self.in_flight[message.batch_id]
            self.in_flight_bytes -= item.message_size
        if (batch := item.batch) is None:  # Another node has acknowledged it.
            return
        if isinstance(message, wire.Refusal):
            self._schedule_retry(item, message)
            if callbacks.on_refused is not None:
                callbacks.on_refused(batch, message)
            return
        if message.is_whole_batch:
            self.delivery.finish_item(item)
        if callbacks.on_rejected is None or (item.receipt is not None and item.receipt.is_rejected):
            logger.error("readings_rejected", message=message.message)
        else:
            if item.receipt is not None:
                item.receipt.is_rejected = True
            callbacks.on_rejected(batch, message)

    def _schedule_retry(self, item: Item, refusal: wire.Refusal) -> None:
        if refusal.cause == "needs_credit" and self.name == "live":
            self.delivery.replay.enqueue_item(item)
            return
        self.enqueue_item(item)
        if refusal.clock == "unproven":  # The batches wait for a sample, which is all the delay that the node needs.
            self.delivery.judge.suspend_extrapolation()
            self._window = min(self._window, SWITCH_IN_FLIGHT_COUNT)
            return
        if refusal.clock == "disputed":
            self.delivery.record_dispute()
        self._window = 1
        retry_time_s = time.monotonic() + refusal.retry_after_ms / 1000 * random.uniform(1.0, 1.25)
        if refusal.cause == "unavailable":
            self.link.request_switch(retry_time_s)
        else:
            self.retry_time_s = max(self.retry_time_s, retry_time_s)


class LiveChannel(Channel):
    name: wire.Channel = "live"
    timeout_s = LIVE_TIMEOUT_S
    _is_queue_sorted = True

    def __init__(self, delivery: "Delivery", addresses: AddressBook, get_ssl_context: SslContextSource) -> None:
        super().__init__(delivery, addresses, get_ssl_context)
        self.undecided_items: list[Item] = []
        """They wait for the next sample of the cluster clock."""

    def get_silence_s(self, now_s: float) -> float:
        if self.in_flight or not self.undecided_items or (connection := self.link.connection) is None:
            return super().get_silence_s(now_s)
        return min(connection.get_clock_wait_s(), now_s - self._get_retry_time_s()) - 2 * self.lag_s

    def get_response_wait_s(self, now_s: float) -> float:
        return super().get_response_wait_s(now_s) if self.in_flight else self.get_silence_s(now_s)

    def encode_if_decided(self, item: Item, now_s: float) -> bytes:
        """Return the message for `item`, or nothing if it must wait."""
        verdict = self.delivery.judge.judge_stamp(item.stamp)
        if verdict.is_undecided:
            self.undecided_items.append(item)
            self.request_tick()
            return b""
        return self.encode_item(item, verdict, now_s)

    def requeue_undecided(self) -> None:
        items, self.undecided_items = self.undecided_items, []
        for item in items:
            self.enqueue_item(item)

    def handle_connection(self, welcome: wire.Welcome) -> None:
        self.delivery.callbacks.on_welcome(self.delivery, welcome)
        self.send_queued(time.monotonic())

    def handle_acknowledgement(self, batch_id: int) -> None:
        Channel.handle_acknowledgement(self, batch_id)
        if self.queue:
            self.send_queued(time.monotonic())

    def is_healthy(self, now_s: float) -> bool:
        """Until this holds, a replay connection would only add to whatever delays the live one."""
        is_prompt = self.get_response_wait_s(now_s) < LIVE_TIMEOUT_S
        is_prompt &= now_s - self._get_retry_time_s() > SPOOL_DELAY_S
        return self.link.connection is not None and not self.queue and is_prompt

    def send_queued(self, now_s: float) -> None:
        """Send the present state first, and leave what is no longer recent to the replay channel."""
        if not self._is_queue_sorted:
            self.queue, self._is_queue_sorted = deque(sorted(self.queue, key=lambda item: item.submitted_s)), True
        queue = self.queue
        while queue and now_s - queue[0].submitted_s > MAX_LIVE_AGE_S:
            if not (item := queue.popleft()).is_done:
                self.delivery.replay.enqueue_item(item)
        messages = []
        while queue and self.can_send(now_s):
            if not (item := queue.pop()).is_done:
                messages.append(self.encode_if_decided(item, now_s))
        self.write_message(b"".join(messages))

    def enqueue_item(self, item: Item) -> None:
        self.queue.append(item)
        self._is_queue_sorted = False
        self.request_tick()
