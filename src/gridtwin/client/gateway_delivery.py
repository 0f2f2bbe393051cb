"""Delivers a gateway's batches: recent ones on the live channel, newest first, and the others on credit."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

import msgspec
import structlog

from gridtwin.client.gateway_addresses import AddressBook
from gridtwin.client.gateway_clock import GatewayClock, convert_time_us
from gridtwin.client.gateway_clock_verdicts import ClockStamp, Verdict
from gridtwin.client.gateway_congestion import ReplayWindow, read_queue_delay_s
from gridtwin.client.gateway_link import Link, SslContextSource
from gridtwin.client.gateway_translation import Translation
from gridtwin.client.spool import Location, Spool
from gridtwin.client.spool_metadata import SENSOR_TABLE_KEY, MetadataWriter
from gridtwin.client.spool_records import SpoolRecord
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import HEADER_SIZE, MAX_READING_COUNT, READING_SIZE, Batch

LIVE_TIMEOUT_S = 0.2
REPLAY_TIMEOUT_S = 5.0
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
SWITCH_IN_FLIGHT_COUNT = 4
"""The limit after leaving a node that was slow. If all are, a larger resend would only grow old in the next socket."""
MAX_REPLAY_START_DELAY_S = 1.0
"""Replay connections open at a random time within this delay, after the live connections of a reconnection storm."""
REPLAY_IDLE_TIMEOUT_S = 10.0

logger = structlog.get_logger()


class BacklogSource(Protocol):
    """Old readings that are produced only when there is credit for them."""

    @property
    def remaining_reading_count(self) -> int: ...

    def read_batch(self, max_reading_count: int) -> Batch | None:
        """Remove and return the next batch, or None if there is none."""


@dataclass(frozen=True, slots=True)
class Callbacks:
    on_acknowledged: Callable[[Batch], None] | None
    on_refused: Callable[[Batch, wire.Refusal], None] | None
    on_rejected: Callable[[Batch, wire.Rejection], None] | None
    on_welcome: Callable[[wire.Welcome], None]
    create_hello: Callable[[wire.Channel], wire.Hello]
    create_stamp: Callable[[Batch], ClockStamp]
    clock: GatewayClock


class _Item(msgspec.Struct, gc=False, eq=False):
    batch: Batch | None
    """None while the only copy is in the spool."""
    reading_count: int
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

    @property
    def message_size(self) -> int:
        return HEADER_SIZE + self.reading_count * READING_SIZE


class _Channel:
    """The batches in flight on one link."""

    name: wire.Channel
    timeout_s: float

    def __init__(self, delivery: "Delivery", addresses: AddressBook, get_ssl_context: SslContextSource) -> None:
        self.delivery = delivery
        self.link = Link(self, addresses, get_ssl_context, self.timeout_s)
        self.queue: deque[_Item] = deque()
        self.in_flight: dict[int, _Item] = {}
        self.in_flight_bytes = 0
        self.retry_time_s = 0.0
        """Applies to every replica. That of an unavailable node is kept with its connection."""
        self.lag_s = 0.0
        self._abandoned: dict[int, _Item] = {}
        """By batch ID, what was in flight on a connection when the link left it. That node can still answer."""
        self._batch_id = 0
        self._window = MAX_IN_FLIGHT_COUNT
        self._min_latency_s = math.inf
        self._response_time_s = 0.0

    def create_hello(self) -> wire.Hello:
        return self.delivery.callbacks.create_hello(self.name)

    def record_cluster_time(self, time_us: int, requested_at_us: int) -> None:
        self.delivery.record_cluster_time(time_us, requested_at_us)

    def read_gateway_time_us(self) -> int:
        return self.delivery.callbacks.clock.read_time_us()

    def get_response_wait_s(self, now_s: float) -> float:
        for item in self.in_flight.values():
            wait_s = now_s - max(item.sent_s, self._get_retry_time_s()) - 2 * self.lag_s
            # A node that still answers is only slow, as its peers may be too, and gets a longer timeout.
            return max(self.get_silence_s(now_s), wait_s / SLOW_NODE_FACTOR)
        return 0.0

    def get_silence_s(self, now_s: float) -> float:
        for item in self.in_flight.values():
            return now_s - max(item.sent_s, self._get_retry_time_s(), self._response_time_s) - 2 * self.lag_s
        return 0.0

    def _get_retry_time_s(self) -> float:
        connection = self.link.connection
        return self.retry_time_s if connection is None else max(self.retry_time_s, connection.retry_time_s)

    def can_send(self, now_s: float) -> bool:
        return (
            self.link.connection is not None
            and now_s >= self._get_retry_time_s()
            and self.in_flight_bytes < MAX_IN_FLIGHT_BYTES
            and len(self.in_flight) < self._window
        )

    def encode_item(self, item: _Item, verdict: Verdict, now_s: float) -> bytes:
        """Register `item` as in flight and return its message."""
        assert item.batch is not None
        self._batch_id = batch_id = (self._batch_id + 1) & 0xFFFFFFFF
        batch = item.batch if self.delivery.translation is None else self.delivery.translate_item(item)
        message = self.delivery.callbacks.clock.encode_batch(batch, batch_id, item.stamp, verdict)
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

    def enqueue_item(self, item: _Item) -> None:
        raise NotImplementedError

    def handle_acknowledgement(self, batch_id: int) -> None:
        item = self.in_flight.pop(batch_id, None)
        if item is None:
            item = self._abandoned.pop(batch_id, None)
        else:
            now_s = time.monotonic()
            drift_s = MIN_LATENCY_DRIFT * (now_s - self._response_time_s)
            self._min_latency_s = min(self._min_latency_s + drift_s, now_s - item.sent_s)
            self._response_time_s = now_s
            if now_s - item.sent_s - 2 * self.lag_s < self._min_latency_s + MAX_QUEUE_DELAY_S:
                self._window += self._window < MAX_IN_FLIGHT_COUNT
            else:
                self._window = min(self._window, len(self.in_flight) // 2 + 1)
            self.in_flight_bytes -= item.message_size
        if item is not None and (batch := item.batch) is not None:
            self.delivery.finish_item(item)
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
        if callbacks.on_rejected is None:
            logger.error("readings_rejected", message=message.message)
        else:
            callbacks.on_rejected(batch, message)

    def _schedule_retry(self, item: _Item, refusal: wire.Refusal) -> None:
        if refusal.cause == "needs_credit" and self.name == "live":
            self.delivery.replay.enqueue_item(item)
            return
        self.enqueue_item(item)
        if refusal.clock == "unproven":  # The batches wait for a sample, which is all the delay that the node needs.
            self.delivery.callbacks.clock.suspend_extrapolation()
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


class _LiveChannel(_Channel):
    name: wire.Channel = "live"
    timeout_s = LIVE_TIMEOUT_S
    _is_queue_sorted = True

    def __init__(self, delivery: "Delivery", addresses: AddressBook, get_ssl_context: SslContextSource) -> None:
        super().__init__(delivery, addresses, get_ssl_context)
        self.undecided_items: list[_Item] = []
        """They wait for the next sample of the cluster clock."""

    def get_silence_s(self, now_s: float) -> float:
        if self.in_flight or not self.undecided_items or (connection := self.link.connection) is None:
            return super().get_silence_s(now_s)
        return min(connection.get_clock_wait_s(), now_s - self._get_retry_time_s()) - 2 * self.lag_s

    def get_response_wait_s(self, now_s: float) -> float:
        return super().get_response_wait_s(now_s) if self.in_flight else self.get_silence_s(now_s)

    def encode_if_decided(self, item: _Item, now_s: float) -> bytes:
        """Return the message for `item`, or nothing if it must wait."""
        verdict = self.delivery.callbacks.clock.judge_stamp(item.stamp)
        if verdict.is_undecided:
            self.undecided_items.append(item)
            return b""
        return self.encode_item(item, verdict, now_s)

    def requeue_undecided(self) -> None:
        items, self.undecided_items = self.undecided_items, []
        for item in items:
            self.enqueue_item(item)

    def handle_connection(self, welcome: wire.Welcome) -> None:
        self.delivery.callbacks.on_welcome(welcome)
        self.send_queued(time.monotonic())

    def handle_acknowledgement(self, batch_id: int) -> None:
        super().handle_acknowledgement(batch_id)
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

    def enqueue_item(self, item: _Item) -> None:
        self.queue.append(item)
        self._is_queue_sorted = False


class _ReplayChannel(_Channel):
    name: wire.Channel = "replay"
    timeout_s = REPLAY_TIMEOUT_S

    def __init__(self, delivery: "Delivery", addresses: AddressBook, get_ssl_context: SslContextSource) -> None:
        super().__init__(delivery, addresses, get_ssl_context)
        self.source: BacklogSource | None = None
        self._queued_reading_count = 0
        self._request_time_s: float | None = None
        self._active_time_s = 0.0
        self._credit = 0
        self._link_window = ReplayWindow()

    @property
    def remaining_reading_count(self) -> int:
        """Counts an empty batch as one reading, as credits do."""
        return self._queued_reading_count + (self.source.remaining_reading_count if self.source else 0)

    def enqueue_item(self, item: _Item) -> None:
        self.queue.append(item)
        self._queued_reading_count += item.reading_count or 1
        item.is_waiting_for_credit = True
        self.delivery.unload_item(item)

    def can_send(self, now_s: float) -> bool:
        while self.queue and self.queue[0].is_done:
            self.queue.popleft()
        judge_stamp = self.delivery.callbacks.clock.judge_stamp
        return super().can_send(now_s) and not (self.queue and judge_stamp(self.queue[0].stamp).is_undecided)

    def discount_item(self, item: _Item) -> None:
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
            self.link.open(random.uniform(0.0, MAX_REPLAY_START_DELAY_S))
        self._use_credit(now_s)
        remaining_count = self.remaining_reading_count
        if remaining_count and self._credit <= 0 and self._request_time_s is None and self.can_send(now_s):
            self._request_time_s = now_s
            self.write_message(wire.encode_control(wire.Backlog(remaining_count)))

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
            if (verdict := self.delivery.callbacks.clock.judge_stamp(item.stamp)).is_undecided:
                self.enqueue_item(item)
                break
            messages.append(self.encode_item(item, verdict, now_s))
            self._credit -= item.reading_count or 1
        if not self.remaining_reading_count:
            messages.append(wire.encode_control(wire.Backlog(0)))
            self._credit = 0
        self.write_message(b"".join(messages))

    def _take_item(self, credit: int, now_s: float) -> _Item | None:
        while self.queue:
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
        batch = self.source.read_batch(min(credit, MAX_READING_COUNT)) if self.source else None
        if batch is None:
            return None
        for name in ("base_time_us", "reported_from_us", "reported_until_us"):
            setattr(batch, name, convert_time_us(name, getattr(batch, name)))
        return self.delivery.create_item(batch, now_s, self.delivery.callbacks.create_stamp(batch))


class Delivery:
    def __init__(
        self, addresses: AddressBook, get_ssl_context: SslContextSource, spool: Spool | None, callbacks: Callbacks
    ) -> None:
        self.callbacks = callbacks
        self.live = _LiveChannel(self, addresses, get_ssl_context)
        self.replay = _ReplayChannel(self, addresses, get_ssl_context)
        self.buffered_bytes = 0
        """Of the unacknowledged batches that are in memory."""
        self.unacknowledged_count = 0
        self.unacknowledged_reading_count = 0
        self.translation: Translation | None = None
        self._held_items: list[_Item] = []
        self._spool = spool
        self.metadata_writer = MetadataWriter()
        self._unspooled: deque[_Item] = deque()
        self._spool_task: asyncio.Task[None] | None = None
        self._next_spool_s = 0.0
        if spool is not None:
            callbacks.clock.adopt_boots(spool.boots)
        for location, stamp in zip(spool.recovered, spool.recovered_stamps, strict=True) if spool else ():
            self.unacknowledged_count += 1
            self.unacknowledged_reading_count += location.reading_count
            stamp = stamp or callbacks.clock.create_backlog_stamp()
            self.replay.enqueue_item(_Item(None, location.reading_count, 0.0, stamp, location=location))

    def submit_live(self, batch: Batch, stamp: ClockStamp) -> None:
        now_s = time.monotonic()
        item, live = self.create_item(batch, now_s, stamp), self.live
        if live.can_send(now_s):  # Ahead of any queued batch.
            live.write_message(live.encode_if_decided(item, now_s))
        else:
            live.queue.append(item)

    def submit_replay(self, batch: Batch, stamp: ClockStamp) -> None:
        self.replay.enqueue_item(self.create_item(batch, time.monotonic(), stamp))

    def record_cluster_time(self, time_us: int, requested_at_us: int) -> None:
        self.callbacks.clock.record_cluster_time(time_us, requested_at_us)
        self.live.requeue_undecided()
        self.live.send_queued(time.monotonic())
        self._save_samples()

    def record_dispute(self) -> None:
        self.callbacks.clock.record_dispute()
        self._save_samples()

    def _save_samples(self) -> None:
        """No batch waits for this write: after a crash, a lost sample can only flag a batch that is not stored."""
        if self._spool is not None:
            self.metadata_writer.schedule_write(self._write_samples)

    def _write_samples(self, is_required: bool = False) -> None:
        assert self._spool is not None
        self._spool.save_boots(self.callbacks.clock.boots, is_required)

    def set_translation(self, translation: Translation | None) -> bool:
        """Return whether readings were held back. They are replayed, as far as the cluster knows their sensors now."""
        if translation is not None or self.translation is not None:
            self.replay.link.close()  # Its Hello named another table.
        items, self._held_items, self.translation = self._held_items, [], translation
        for item in items:
            item.is_held = False
            self.replay.enqueue_item(item)
        return bool(items)

    def translate_item(self, item: _Item) -> Batch:
        """Return what is to be sent of `item`, and hold back the other readings as an item of their own."""
        assert self.translation is not None
        assert item.batch is not None
        known, unknown = self.translation.split_batch(item.batch)
        if unknown.reading_count and item.translation is not self.translation:
            item.translation = self.translation
            held = self.create_item(unknown, item.submitted_s, item.stamp)
            held.is_held, held.source_location = True, item.location or item.source_location
            if held.source_location is not None and self._spool is not None:
                self._spool.retain_batch(held.source_location)
            self._held_items.append(held)
        return self.translation.translate_batch(known)

    def handle_tick(self, now_s: float, lag_s: float) -> None:
        """`lag_s` is how late this process ran the tick; responses may have waited in its sockets meanwhile."""
        live, replay = self.live, self.replay
        live.lag_s = lag_s
        if live.undecided_items and now_s - live.undecided_items[0].submitted_s > MAX_LIVE_AGE_S:
            live.requeue_undecided()
        if live.queue:
            live.send_queued(now_s)
        if live.link.is_open:
            if live.in_flight or live.undecided_items or not live.link.is_settled:
                live.link.handle_tick(now_s)
            if live.link.connection is not None and self.callbacks.clock.take_sample_turn():
                live.link.connection.request_cluster_time()
            if replay.source is not None or replay.queue or replay.link.is_open:
                replay.handle_tick(now_s)
        if self._unspooled and self._spool_task is None and now_s >= self._next_spool_s:
            has_sensor_table = not self.metadata_writer.is_pending(SENSOR_TABLE_KEY)  # It defines the wire indices.
            if has_sensor_table and (items := self._take_unspooled(now_s - SPOOL_DELAY_S)):
                self._spool_task = asyncio.create_task(self._spool_in_background(items))

    def close_links(self) -> None:
        self.live.link.close()
        self.replay.link.close()

    def renew_links(self) -> None:
        """Replace every connection, standbys included, because a node trusts the times before that of the Hello."""
        if self.live.link.is_open:
            self.close_links()
            self.live.link.open()

    async def spool_remaining(self) -> None:
        """Write every unacknowledged batch to the spool; raises OSError if that fails."""
        if self._spool_task is not None:
            await self._spool_task
        if self.metadata_writer.is_pending(SENSOR_TABLE_KEY):
            await self.metadata_writer.wait_until_written()
        if items := self._take_unspooled(float("inf")):
            await self._spool_items(items)

    def create_item(self, batch: Batch, now_s: float, stamp: ClockStamp) -> _Item:
        item = _Item(batch, batch.reading_count, now_s, stamp, batch.token)
        self.buffered_bytes += HEADER_SIZE + len(batch.body)
        self.unacknowledged_count += 1
        self.unacknowledged_reading_count += item.reading_count
        if self._spool is not None:
            self._unspooled.append(item)
        return item

    def finish_item(self, item: _Item) -> None:
        item.is_done = True
        if item.is_waiting_for_credit:
            self.replay.discount_item(item)
        self.unacknowledged_count -= 1
        self.unacknowledged_reading_count -= item.reading_count
        if item.batch is not None:
            self.buffered_bytes -= HEADER_SIZE + len(item.batch.body)
            item.batch = None
        if item.location is not None and self._spool is not None:
            self._spool.release_batch(item.location)
        self._release_source(item)

    def _release_source(self, item: _Item) -> None:
        if item.source_location is not None and self._spool is not None:
            self._spool.release_batch(item.source_location)
            item.source_location = None

    def unload_item(self, item: _Item) -> None:
        """Free the memory of a batch that is in the spool."""
        if item.location is not None and item.batch is not None:
            self.buffered_bytes -= HEADER_SIZE + len(item.batch.body)
            item.batch = None

    def load_item(self, item: _Item) -> bool:
        """Make `item.batch` available. Returns False if its record in the spool is corrupt."""
        if item.batch is None and item.location is not None and self._spool is not None:
            item.batch = self._spool.read_batch(item.location)
            if item.batch is None:
                self.finish_item(item)
                return False
            item.batch.token = item.token
            self.buffered_bytes += HEADER_SIZE + len(item.batch.body)
        return True

    def _take_unspooled(self, until_s: float) -> list[_Item]:
        items = []
        while self._unspooled and (self._unspooled[0].is_done or self._unspooled[0].submitted_s <= until_s):
            if not (item := self._unspooled.popleft()).is_done:
                items.append(item)
        return items

    async def _spool_in_background(self, items: list[_Item]) -> None:
        try:
            await self._spool_items(items)
        except Exception as error:
            logger.error("spool_write_failed", error=repr(error))
            self._next_spool_s = time.monotonic() + SPOOL_DELAY_S
        finally:
            self._spool_task = None

    async def _spool_items(self, items: list[_Item]) -> None:
        assert self._spool is not None
        items = [item for item in items if item.batch is not None]
        if not items:
            return
        try:
            records = [SpoolRecord(item.batch, item.stamp) for item in items if item.batch]
            await asyncio.to_thread(self._write_samples, True)
            locations = await asyncio.to_thread(self._spool.write_batches, records)
        except BaseException:
            self._unspooled.extendleft(reversed(items))
            raise
        for item, location in zip(items, locations, strict=True):
            item.location = location
            self._release_source(item)
            if item.is_done:
                self._spool.release_batch(location)
            elif item.is_waiting_for_credit or item.is_held:
                self.unload_item(item)
