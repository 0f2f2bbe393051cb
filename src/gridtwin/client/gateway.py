"""GatewayClient: sends one gateway's readings to the cluster until each is acknowledged."""

import asyncio
import math
import ssl
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Self

import numpy as np
import structlog
from numpy.typing import ArrayLike

from gridtwin.arrays import Int64Array
from gridtwin.client.gateway_addresses import AddressBook
from gridtwin.client.gateway_claims import ClaimChain
from gridtwin.client.gateway_clock import (
    ClockChange,
    ClockJudge,
    GatewayClock,
    convert_time_us,
    detect_pausable_machine,
)
from gridtwin.client.gateway_clock_verdicts import ClockStamp
from gridtwin.client.gateway_delivery import BacklogSource, Callbacks, Delivery
from gridtwin.client.gateway_link import SslContextSource
from gridtwin.client.gateway_pair import PairedDelivery
from gridtwin.client.gateway_readings import ReadingBuffer
from gridtwin.client.gateway_sensors import SensorTableKeeper
from gridtwin.client.gateway_ticker import TICK_INTERVAL_S
from gridtwin.client.periodic import call_at_next_period
from gridtwin.client.spool import Spool
from gridtwin.client.spool_metadata import MetadataWriter
from gridtwin.client.spool_repetitions import RepetitionFile
from gridtwin.errors import GridtwinError, InvalidInputError, UnavailableError
from gridtwin.model.sensors import MAX_READING_AGE_US, Quality
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import MAX_EVENT_TIME_US, READING_SIZE, Batch, Body
from gridtwin.runtime.config import Address
from gridtwin.runtime.profile import ConnectionProfile

__all__ = ["BacklogSource", "CentreStatus", "GatewayClient"]

MAX_UNFLUSHED_READING_COUNT = 50_000
MAX_FLUSH_DELAY_S = 2.0
"""A flush that is later than this shows a pause of the process, rather than a loaded machine."""
OFFLINE_HEARTBEAT_INTERVAL_US = 4_000_000
"""Keeps each claim below MAX_CLAIM_US while no batch can be sent."""

logger = structlog.get_logger()


class CentreStatus(NamedTuple):
    name: str
    """Empty for a cluster without a partner."""
    is_reachable: bool
    connection_error: GridtwinError | None
    unacknowledged_count: int
    dropped_reading_count: int
    """Those that only the other centre has, because this one's backlog exceeded a limit."""


class GatewayClient:
    """Use it from one event loop, as `async with GatewayClient.from_profile(...) as client`, and call `report`.

    Args:
        addresses: The gateway ports of any log nodes, or proxies in front of them; the client is redirected to its
            shard, follows its membership, and remembers that in `spool_directory`.
        spool_directory: Receives what is unacknowledged after 1 s or at shutdown. With None, that is kept in memory
            only, and lost with the process.
        ssl_context: A context, or a function that returns one for an address. None means plain TCP.
        flush_interval_s: With None the client sends nothing by itself: the caller uses `submit_encoded`, also for
            heartbeats and integrity reports.
        max_buffered_bytes: Above this much unacknowledged data in memory, new readings raise UnavailableError.
        centres: The result of `ConnectionProfile.split_centres`. With two, each gets every reading.
        max_backlog_bytes: Above this much in the spool for one of two centres, it loses its oldest batches, as far as
            the other has acknowledged them.
        clock: Returns the gateway's time in microseconds since the epoch.
        may_be_paused: Whether the machine can stop with all of its clocks, as a virtual one can. A time then needs a
            later sample of the cluster clock as its proof. By default it is False only on x86 without a hypervisor.
        on_acknowledged: With two centres, it is called for the first acknowledgement of a batch.
        on_refused: Informs only; the client retries by itself.
        on_rejected: Receives the readings that can never be stored. By default they are logged.
        on_gap: Called after a pause of the process or a step of its clock. Report every on-change sensor again.
        on_flush: Called before each flush. An application that queues readings reports them here, so that the flush
            does not claim a time whose changes are still in that queue.
    """

    def __init__(
        self,
        gateway_id: str,
        credential: str,
        addresses: Sequence[Address],
        *,
        spool_directory: Path | str | None,
        ssl_context: ssl.SSLContext | SslContextSource | None = None,
        flush_interval_s: float | None = 0.1,
        max_buffered_bytes: int = 64 << 20,
        centres: Mapping[str, ConnectionProfile] | None = None,
        max_backlog_bytes: int = 1 << 30,
        clock: Callable[[], int] = get_system_time_us,
        may_be_paused: bool | None = None,
        backlog: BacklogSource | None = None,
        on_acknowledged: Callable[[Batch], None] | None = None,
        on_refused: Callable[[Batch, wire.Refusal], None] | None = None,
        on_rejected: Callable[[Batch, wire.Rejection], None] | None = None,
        on_connected: Callable[[], None] | None = None,
        on_gap: Callable[[], None] | None = None,
        on_flush: Callable[[], None] | None = None,
    ) -> None:
        if not addresses:
            raise InvalidInputError("addresses is empty; expected at least one log node")
        if flush_interval_s is not None and not 0.001 <= flush_interval_s <= 4:
            raise InvalidInputError(f"flush_interval_s={flush_interval_s} is invalid; expected 0.001 to 4, or None")
        sites: dict[str, tuple[Sequence[Address], SslContextSource]]
        sites = {"": (addresses, ssl_context if callable(ssl_context) else lambda _: ssl_context)}
        if centres is not None and len(centres) > 1:
            sites = {name: (item.addresses, item.get_ssl_context) for name, item in centres.items()}
        self.gateway_id = gateway_id
        self._credential = credential
        self._flush_interval_s = flush_interval_s
        self._max_buffered_bytes = max_buffered_bytes
        max_idle_s = min((flush_interval_s or math.inf) + MAX_FLUSH_DELAY_S, MAX_READING_AGE_US / 1e6)
        may_be_paused = detect_pausable_machine() if may_be_paused is None else may_be_paused
        self._clock = GatewayClock(clock, max_idle_s, may_be_paused)
        self._on_connected = on_connected
        self._on_gap = on_gap
        self._on_flush = on_flush
        self._is_collecting = False
        """True during `on_flush`, whose reports have the time of that flush."""
        directory = None if spool_directory is None else Path(spool_directory)
        self._spool = None if directory is None else Spool(directory, gateway_id, [name for name in sites if name])
        self._spools = [] if self._spool is None else [self._spool]
        sensors = self._spool.sensors if self._spool else None
        self._buffer = None if sensors is None else ReadingBuffer(sensors, self._clock.time_us)
        self._repetition_file = None
        if self._spool is not None:
            self._repetition_file = RepetitionFile(self._spool.repetitions_path, self._flush_repetitions)
            if self._buffer is not None:
                self._repetition_file.restore_repetitions(self._buffer)
        self._flush_timer: asyncio.TimerHandle | None = None
        self._start_s = 0.0
        self._is_started = self._is_closed = False
        self._wrong_judges: list[ClockJudge] = []
        """Those that found the clock wrong at the last flush."""
        self._claims_time = flush_interval_s is not None
        """False while only `submit_encoded` is used, whose caller states the time that it has covered."""
        writer = MetadataWriter()
        self._sensors = SensorTableKeeper(gateway_id, self._spool, writer, keeps_indices=flush_interval_s is None)
        callbacks = Callbacks(
            on_acknowledged, on_refused, on_rejected, self._handle_welcome, self._create_hello, self._create_stamp
        )
        self._deliveries: dict[str, Delivery] = {}
        try:
            for name, (centre_addresses, get_ssl_context) in sites.items():
                spool = self._spool
                if name and spool is not None:
                    self._spools.append(spool := spool.open_centre(name))
                book = AddressBook(centre_addresses, None if spool is None else spool.directory)
                judge = self._clock.add_judge() if self._deliveries else self._clock.judges[0]
                self._deliveries[name] = Delivery(book, get_ssl_context, spool, callbacks, judge, writer)
        except BaseException:
            self._release_spools()
            raise
        self._delivery = self._deliveries.get("") or PairedDelivery(gateway_id, self._deliveries, max_backlog_bytes)
        self._claims = ClaimChain(self._clock, self._delivery, 0 if flush_interval_s is None else self._clock.time_us)
        self.set_backlog(backlog)

    @classmethod
    def from_profile(cls, gateway_id: str, profile: ConnectionProfile, **options: Any) -> Self:
        """`options` are the constructor's keyword arguments."""
        options = {"ssl_context": profile.get_ssl_context, "centres": profile.split_centres(), **options}
        return cls(gateway_id, profile.credential, profile.addresses, **options)

    async def __aenter__(self) -> Self:
        """Start. Only the first start with a spool directory needs the cluster, to learn the gateway's sensors."""
        self.start()
        if self._buffer is None:
            try:
                await self.wait_until_connected()
                await self._delivery.wait_until_saved()
            except BaseException:
                await self.close()
                raise
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    @property
    def is_connected(self) -> bool:
        """To at least one centre."""
        return self._delivery.is_connected

    @property
    def connection_error(self) -> GridtwinError | None:
        """Why the last connection or attempt failed; None once a connection succeeds."""
        return self._delivery.connection_error

    @property
    def unacknowledged_count(self) -> int:
        """The batches in memory or in the spool; a backlog source's unread batches do not count."""
        return self._delivery.unacknowledged_count

    @property
    def buffered_bytes(self) -> int:
        return self._delivery.buffered_bytes

    @property
    def centres(self) -> list[CentreStatus]:
        dropped = self._delivery.dropped_reading_counts if isinstance(self._delivery, PairedDelivery) else {}
        return [
            CentreStatus(
                name, item.is_reachable, item.connection_error, item.unacknowledged_count, dropped.get(name, 0)
            )
            for name, item in self._deliveries.items()
        ]

    @property
    def sensor_ids(self) -> list[str]:
        """The sensors that `report` accepts. A model change adds to them, and removes none."""
        return [sensor_id for sensor_id in self._get_buffer().sensors.ids if sensor_id]

    @property
    def breaker_ids(self) -> list[str]:
        """Those of `sensor_ids` whose values are breaker positions."""
        sensors = self._get_buffer().sensors
        return [sensors.ids[index] for index in sensors.breakers if sensors.ids[index]]

    @property
    def repeated_ids(self) -> list[str]:
        """Those of `sensor_ids` whose last position the client repeats by itself."""
        sensors = self._get_buffer().sensors
        return [sensors.ids[index] for index in sensors.on_change_breakers if sensors.ids[index]]

    def find_durable_until_s(self) -> float:
        """Return a `time.monotonic()` before which each flush is acknowledged, rejected or synced in the spool."""
        return min(self._delivery.find_durable_until_s(), time.monotonic())

    def get_sensor_indices(self, sensor_ids: Iterable[str]) -> Int64Array:
        """Return the indices that stand for `sensor_ids` in `report_arrays`, for as long as this client exists.

        The first call in a process loads compiled code, which can take seconds.
        """
        buffer = self._get_buffer()
        buffer.get_row_buffer()
        return np.fromiter(map(buffer.get_wire_index, sensor_ids), np.int64)

    def start(self) -> None:
        """Connect in the background, now and after every failure."""
        self._check_open()
        loop = asyncio.get_running_loop()
        if not self._is_started:
            self._is_started = True
            for timer in self._delivery.timers:
                timer.start()
            if self._flush_interval_s is not None:
                self._start_s = loop.time()
                self._flush_timer = loop.call_later(self._flush_interval_s, self._flush_periodically)
        self._delivery.open_links()

    def disconnect(self) -> None:
        """Drop the connections until the next `start`; readings are still buffered and spooled."""
        self._delivery.close_links()

    def set_backlog(self, source: BacklogSource | None) -> None:
        self._delivery.set_backlog(source)

    def report(
        self, sensor_id: str, value: float | str, event_time_us: int | None = None, quality: int = Quality.GOOD
    ) -> None:
        """Add a reading to the next flush.

        A breaker's `value` is "open", "closed", "intermediate" or "bad". The client repeats the last position of an
        on-change breaker as current, so report `Quality.COMMUNICATION_LOST` when the device stops answering.
        """
        buffer = self._get_buffer()
        now_us = self._admit_readings(buffer, lambda: [sensor_id])
        buffer.add_reading(sensor_id, value, event_time_us, quality, now_us)

    def report_arrays(
        self,
        sensor_indices: ArrayLike,
        values: ArrayLike,
        event_times_us: ArrayLike | None = None,
        qualities: ArrayLike = Quality.GOOD,
    ) -> None:
        """Like `report` for each row. The arrays are copied, and a single value stands for all rows.

        `sensor_indices` are from `get_sensor_indices`. A breaker's value is the number of its `Position`: 1 is open
        and 2 is closed. An invalid row raises its error after all other rows are reported.
        """
        buffer = self._get_buffer()
        try:
            columns = buffer.get_row_buffer().convert_columns(sensor_indices, event_times_us, values, qualities)
        except InvalidInputError:
            self.report_gap(self._advance_time())  # Any of the rows may have been a change.
            raise
        now_us = self._admit_readings(buffer, lambda: buffer.list_sensor_ids(columns.wire_indices))
        buffer.add_columns(columns, event_times_us is not None, now_us)

    def _admit_readings(self, buffer: ReadingBuffer, list_sensor_ids: Callable[[], list[str]]) -> int:
        """Return the present time, or raise UnavailableError if the readings of these sensors do not fit."""
        self._claims_time = True
        if not self._is_collecting and len(buffer) >= MAX_UNFLUSHED_READING_COUNT:
            self.flush()
        now_us = self._clock.time_us if self._is_collecting else self._advance_time()
        try:
            self._check_capacity()
        except UnavailableError:
            buffer.forget_positions(list_sensor_ids())  # The caller may drop these readings.
            self._open_gap(max(self._claims.reported_until_us + 1, now_us))
            raise
        return now_us

    def report_gap(self, time_us: int) -> None:
        """Declare that on-change reports up to `time_us` may be missing. Report every position again afterwards."""
        time_us = convert_time_us("time_us", time_us)
        self._advance_time()
        if self._buffer is not None:
            self._buffer.forget_positions()
        self._open_gap(max(self._claims.reported_until_us + 1, time_us))

    def flush(self) -> None:
        """Send the reported readings now, or a heartbeat if there are none."""
        now_us = self._advance_time()
        if self._on_flush is not None and self._buffer is not None and not self._is_collecting:
            self._is_collecting = True
            try:
                self._on_flush()
            finally:
                self._is_collecting = False
        if time.monotonic() >= self._sensors.next_save_s:
            self._sensors.save_table(self._buffer)
        if self._buffer is not None:
            # A flagged repetition would only hide a good position at its event time.
            if not self._delivery.is_clock_wrong:
                self._buffer.add_repetitions(now_us)
            if self._repetition_file is None:
                self._buffer.release_repetitions(self._buffer.take_new_repetitions())
            else:
                self._repetition_file.save_repetitions(self._buffer)
        self._claims.submit_readings(self._buffer, self._clock.get_state(), self._needs_heartbeat)
        if self._wrong_judges and not all(judge.is_wrong for judge in self._wrong_judges):
            self._open_gap(max(self._claims.reported_until_us, now_us))  # The clock was corrected without a step.
            self._announce_gap()
        self._wrong_judges = [judge for judge in self._clock.judges if judge.is_wrong]

    def _needs_heartbeat(self) -> bool:
        if self._delivery.can_send(time.monotonic()):
            return True
        is_due = self._clock.time_us - self._claims.reported_until_us >= OFFLINE_HEARTBEAT_INTERVAL_US
        return is_due and self._buffer is not None and self._delivery.make_room(self._max_buffered_bytes)

    def submit_encoded(self, body: Body, base_time_us: int, reported_until_us: int, token: Any = None) -> None:
        """Send rows of READING_DTYPE, which contain every on-change report since the last `reported_until_us`.

        With reported_until_us=0 the batch makes no such claim. `body` must not change afterwards. A body that exceeds
        MAX_READING_COUNT is split, and each part has its own callbacks.
        """
        base_time_us = convert_time_us("base_time_us", base_time_us)
        reported_until_us = convert_time_us("reported_until_us", reported_until_us)
        try:
            self._check_capacity()
        except UnavailableError:
            self._claims.record_refusal(reported_until_us)
            raise
        if isinstance(body, memoryview):
            body = body.cast("B")  # `len` would count the rows of a structured array.
        if not (0 < base_time_us < MAX_EVENT_TIME_US and 0 <= reported_until_us < MAX_EVENT_TIME_US):
            raise InvalidInputError(
                f"{base_time_us=} or {reported_until_us=} is invalid; expected microseconds since 1970"
            )
        if len(body) % READING_SIZE:
            raise InvalidInputError(f"body has {len(body)} bytes; expected a multiple of {READING_SIZE}")
        if gap_end_us := self._claims.take_refused_gap(reported_until_us):
            self._open_gap(gap_end_us)
        self._advance_time()
        self._claims.submit_body(body, base_time_us, reported_until_us, token)

    async def wait_until_connected(self, timeout_s: float = 30.0) -> None:
        """Raises the log node's error at once if it refuses the credential, and UnavailableError on a timeout."""
        await self._wait_until(lambda: self.is_connected, timeout_s, "is not connected")

    async def drain(self, timeout_s: float | None = None, *, every_centre: bool = False) -> None:
        """Wait until every reading, spooled and backlog ones included, is acknowledged or rejected.

        Without `every_centre`, one of two centres is not waited for while it is unreachable.
        """
        self._flush_remaining()
        awaited = list(self._deliveries.values()) if every_centre else [self._delivery]
        await self._wait_until(
            lambda: all(item.is_drained for item in awaited), timeout_s, "has unacknowledged readings"
        )

    async def close(self, timeout_s: float = 1.0) -> None:
        """Wait up to `timeout_s` for acknowledgements, then spool the rest. Raises an error if spooling fails."""
        if self._is_closed:
            return
        if self._flush_timer is not None:
            self._flush_timer.cancel()
        delivery = self._delivery
        try:
            self._stop_reporting()
            for centre_delivery in self._deliveries.values():
                centre_delivery.replay.end_start_delay()
            deadline_s = time.monotonic() + timeout_s
            while delivery.expects_acknowledgement and time.monotonic() < deadline_s:
                await asyncio.sleep(TICK_INTERVAL_S)
        finally:
            delivery.close_links()
            for timer in delivery.timers:
                timer.stop()
            await self._close_spool()

    def _flush_remaining(self) -> None:
        """Only a flush collects the readings that the application has queued for `on_flush`."""
        if self._buffer is not None and (len(self._buffer) or (self._on_flush is not None and not self._is_closed)):
            self.flush()

    def _stop_reporting(self) -> None:
        try:
            self._flush_remaining()
        except BaseException:  # For example, `clock` has raised it. The buffered readings have their times already.
            self._claims.submit_readings(self._buffer, self._clock.get_state(), lambda: False)
            raise
        finally:
            self._is_closed = True

    async def _close_spool(self) -> None:
        if self._spool is None:
            if self.unacknowledged_count and self._flush_interval_s is not None:
                logger.warning("closed_without_spool", unacknowledged_batch_count=self.unacknowledged_count)
            return
        if self._sensors.next_save_s < math.inf:
            self._sensors.save_table(self._buffer)
        try:
            await self._delivery.spool_remaining()
        except OSError as error:
            raise GridtwinError(f"unacknowledged readings could not be spooled: {error}") from error
        finally:
            try:
                await self._delivery.wait_until_saved()
                if self._repetition_file is not None:
                    await self._repetition_file.wait_until_written()
            finally:
                self._release_spools()

    def _release_spools(self) -> None:
        for spool in self._spools:
            spool.close()

    def _advance_time(self) -> int:
        """Return the present time. No claim or repetition may cover a pause or a step of the clock before it."""
        clock, buffer = self._clock, self._buffer
        previous_us = clock.time_us
        change = clock.advance_time()
        if change is ClockChange.NONE or (change is ClockChange.PAUSE and (buffer is None or not self._claims_time)):
            return clock.time_us
        if buffer is not None:
            buffer.record_step(clock.step_us, clock.time_us)
        if change is ClockChange.ADJUSTMENT:
            return clock.time_us
        if change is ClockChange.STEP:
            self._wrong_judges = []
            self._delivery.renew_links()
        if buffer is not None and not self._is_closed:
            is_unclaimed = self._flush_interval_s is not None and previous_us > self._claims.reported_until_us
            self._claims.submit_readings(self._buffer, clock.state_before_change, lambda: is_unclaimed)
            buffer.suspend_repetitions(clock.time_us)
        self._open_gap(clock.time_us)
        logger.warning("gateway_interrupted", gateway_id=self.gateway_id, cause=change.name, step_us=clock.step_us)
        self._announce_gap()
        return clock.time_us

    def _announce_gap(self) -> None:
        if self._on_gap is not None and self._is_started and not self._is_closed:
            asyncio.get_running_loop().call_soon(self._on_gap)

    def _open_gap(self, end_us: int) -> None:
        self._claims.reported_until_us = end_us
        if self._buffer is not None:
            self._buffer.record_gap(end_us)

    def _create_stamp(self, batch: Batch) -> ClockStamp:
        self._advance_time()
        return self._clock.create_stamp(batch, self._clock.get_state())

    def _flush_repetitions(self) -> None:
        if not self._is_closed:
            self.flush()

    def _flush_periodically(self) -> None:
        assert self._flush_interval_s is not None
        self._flush_timer = call_at_next_period(self._start_s, self._flush_interval_s, self._flush_periodically)
        self.flush()

    def _create_hello(self, delivery: Delivery, channel: wire.Channel) -> wire.Hello:
        hello = wire.Hello(self.gateway_id, self._credential, channel, time_us=self._clock.read_time_us())
        return self._sensors.complete_hello(hello, self._buffer, delivery)

    def _handle_welcome(self, delivery: Delivery, welcome: wire.Welcome) -> None:
        now_us, delivery.restore_id = self._advance_time(), delivery.restore_id or welcome.restore_id
        if welcome.sensors is not None and self._buffer is not None:
            self._adopt_sensors(self._buffer, delivery, welcome.sensors, now_us)
        if self._buffer is None and welcome.sensors is not None:
            self._buffer = ReadingBuffer(welcome.sensors, now_us)
        elif self._buffer is not None and self._flush_interval_s is not None:
            self._buffer.request_repetitions()
            self.flush()
        if welcome.sensors is not None:
            self._sensors.save_table(self._buffer)
        if self._on_connected is not None:
            self._on_connected()

    def _adopt_sensors(self, buffer: ReadingBuffer, delivery: Delivery, sensors: wire.SensorTable, now_us: int) -> None:
        if self._sensors.adopt_table(buffer, delivery, sensors, now_us):
            # The claims so far omit the held readings, so they must not confirm one that has a held successor.
            self._open_gap(max(self._claims.reported_until_us + 1, now_us))
            self._announce_gap()

    def _get_buffer(self) -> ReadingBuffer:
        if self._buffer is None:
            raise UnavailableError(
                f"the sensors of gateway_id={self.gateway_id!r} need a first connection, and a flush interval or spool"
            )
        return self._buffer

    def _check_open(self) -> None:
        if self._is_closed:
            raise InvalidInputError(f"the client of gateway_id={self.gateway_id!r} is closed")

    def _check_capacity(self) -> None:
        if self._is_closed or not self._delivery.make_room(self._max_buffered_bytes):
            self._check_open()
            raise UnavailableError(
                f"{self._delivery.buffered_bytes} bytes are unacknowledged and not spooled; "
                f"expected at most max_buffered_bytes={self._max_buffered_bytes}"
            )

    async def _wait_until(self, is_done: Callable[[], bool], timeout_s: float | None, failure: str) -> None:
        start_s = time.monotonic()
        while not is_done():
            error = self.connection_error
            if error is not None and not isinstance(error, UnavailableError):
                raise error
            if timeout_s is not None and time.monotonic() - start_s > timeout_s:
                cause = "" if error is None else f": {error}"
                raise UnavailableError(f"gateway_id={self.gateway_id!r} {failure} after timeout_s={timeout_s:g}{cause}")
            await asyncio.sleep(TICK_INTERVAL_S)
