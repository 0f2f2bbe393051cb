"""The connection to one device: it dials the configured address, drives a session, and redials after any failure."""

import asyncio
import random
from collections.abc import Callable, Sequence
from functools import partial
from typing import cast

import structlog

from gridtwin.client.periodic import call_at_next_period
from gridtwin.connectors.config import Device
from gridtwin.connectors.protocols import get_protocol
from gridtwin.connectors.samples import ALL_STATIONS, DeviceError, Session, Sink
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_monotonic_time_us

TICK_INTERVAL_S = 0.2
CONNECT_TIMEOUT_S = 10.0
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.25, 4.0
MAX_UNSENT_BYTES = 1 << 16

logger = structlog.get_logger()


class Link(asyncio.Protocol):
    def __init__(self, device: Device, stations: Sequence[int], sink: Sink, on_tick: Callable[[Session], None]) -> None:
        self.device = device
        self.session: Session | None = None
        """None while disconnected."""
        self.error = ""
        """Why the last connection or attempt failed."""
        self.failure_count = self.skipped_count = 0
        self.may_connect: Callable[[], bool] = lambda: True
        self.call_when_synced: Callable[[Callable[[OSError | None], None]], None] = lambda callback: callback(None)
        """Delays all output, so a disk that stalls also stops the probes, and the link's timeout voids its points."""
        self._stations, self._sink, self._on_tick = stations, sink, on_tick
        self._transport: asyncio.Transport | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._is_released = asyncio.Event()
        self._start_s = 0.0

    @property
    def is_suspended(self) -> bool:
        """No connection is opened meanwhile, so that the device buffers its events."""
        return not self.may_connect()

    async def run(self) -> None:
        """Keep a connection until cancelled."""
        delay_s = MIN_RETRY_DELAY_S
        while True:
            start_us = get_monotonic_time_us()
            if not self.is_suspended:
                await self.run_connection()
            has_lasted = get_monotonic_time_us() - start_us > (CONNECT_TIMEOUT_S + MAX_RETRY_DELAY_S) * 1e6
            delay_s = MIN_RETRY_DELAY_S if has_lasted else min(2 * delay_s, MAX_RETRY_DELAY_S)
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.0))

    async def run_connection(self) -> None:
        """Return when the attempt has failed or the connection has ended."""
        device, tls = self.device, self.device.tls
        self._is_released.clear()
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await asyncio.get_running_loop().create_connection(
                    lambda: self,
                    device.host,
                    device.port,
                    ssl=None if tls is None else tls.create_context(),
                    server_hostname=None if tls is None else tls.server_name or device.host,
                )
            await self._is_released.wait()
        except Exception as error:
            self._record_failure(f"cannot connect to {device.host}:{device.port}: {str(error) or type(error).__name__}")
        finally:
            self.disconnect(None)

    def disconnect(self, cause: str | None) -> None:
        """Void the device's points. Without `cause`, this is no failure."""
        if (session := self.session) is None:
            return
        assert self._transport is not None
        assert self._timer is not None
        self.session = None
        self._timer.cancel()
        self._transport.abort()
        self._sink.declare_loss(
            ALL_STATIONS, Quality.COMMUNICATION_LOST, get_monotonic_time_us() - session.confirmed_us
        )
        if cause is not None:
            self._record_failure(cause)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._sink.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)  # Earlier events are buffered ones.
        create_session = get_protocol(self.device).create_session
        self.session = create_session(self.device, self._stations, self._sink, get_monotonic_time_us())
        self.error, self._start_s = "", asyncio.get_running_loop().time()
        logger.info("device_connected", device=self.device.name)
        self._handle_tick()

    def connection_lost(self, exc: Exception | None) -> None:
        self.disconnect("the device has closed the connection" if exc is None else f"the connection has failed: {exc}")
        self._is_released.set()

    def data_received(self, data: bytes) -> None:
        if (session := self.session) is not None:
            try:
                session.receive_data(data, get_monotonic_time_us())
                if session.output:
                    self._send_output(session)
            except Exception as error:
                self._handle_error(error)

    def _handle_tick(self) -> None:
        session = self.session
        assert session is not None
        self._timer = call_at_next_period(self._start_s, TICK_INTERVAL_S, self._handle_tick)
        self.skipped_count, session.skipped_count = self.skipped_count + session.skipped_count, 0
        try:
            self._on_tick(session)
            session.handle_tick(get_monotonic_time_us())
            if session.output:
                self._send_output(session)
        except Exception as error:
            self._handle_error(error)

    def _send_output(self, session: Session) -> None:
        output = bytes(session.output)
        session.output.clear()
        self.call_when_synced(partial(self._write_output, session, output))

    def _write_output(self, session: Session, output: bytes, sync_error: OSError | None) -> None:
        assert self._transport is not None
        if session is not self.session or self._transport.is_closing():
            return
        if sync_error is not None:
            self.disconnect(f"its events cannot be saved in spool_directory: {sync_error}")
        elif self._transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            self.disconnect("the device does not read its connection")
        else:
            self._transport.write(output)

    def _handle_error(self, error: Exception) -> None:
        """Even a bug in a session must not leave its points trusted."""
        if not isinstance(error, DeviceError):
            logger.exception("session_failed", device=self.device.name)
        self.disconnect(str(error) or repr(error))

    def _record_failure(self, cause: str) -> None:
        self.failure_count += 1
        if cause != self.error:
            logger.warning("device_failed", device=self.device.name, cause=cause)
        self.error = cause
