"""`gridtwin gateway run`: the links to all devices, and a GatewayClient for each logical gateway."""

import asyncio
import contextlib
import signal
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

import numpy as np
import structlog
import uvloop

from gridtwin.client.gateway import CentreStatus, GatewayClient
from gridtwin.connectors import rules
from gridtwin.connectors.clock_verdicts import ClockVerdictFile
from gridtwin.connectors.config import Device, GatewayConfig, PolledDevice, load_gateway_config
from gridtwin.connectors.device_points import DevicePoints, recover_events
from gridtwin.connectors.event_log import EventLog
from gridtwin.connectors.link import Link
from gridtwin.connectors.metrics import serve_metrics
from gridtwin.connectors.point_list import PointList, read_point_list
from gridtwin.connectors.queues import QueuedReadings, ReadingQueues
from gridtwin.connectors.samples import Session
from gridtwin.connectors.warmup import warm_up_kernels
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.protocol.batch import Batch
from gridtwin.runtime.logs import configure_logging
from gridtwin.runtime.process import freeze_heap, raise_open_file_limit
from gridtwin.runtime.profile import ConnectionProfile, load_gateway_profiles, load_profile

EXPIRY_TICK_COUNT = 2
SETTLING_TICK_COUNT = 10
"""Late samples are normal at the start of a connection, when the device empties its buffer."""
WARNING_INTERVAL_S = 60.0
CLUSTER_CHECK_INTERVAL_S = 5.0
SENSOR_TABLE_TIMEOUT_S = 10.0
LINK_START_INTERVAL_S = 0.004
"""Spreads the devices' polls over time."""
MAX_STARTING_COUNT = 16
"""Gateways that connect to the cluster at one time."""
RELEASE_INTERVAL_S = 0.2
MAX_BUFFERED_BYTES = 1 << 30
"""The gateways of a process get equal shares of it, for readings that are neither acknowledged nor spooled."""
MAX_GATEWAY_BUFFERED_BYTES = 64 << 20

logger = structlog.get_logger()


class DeviceReader:
    """One device's link and points."""

    def __init__(self, device: Device, point_list: PointList, queues: ReadingQueues) -> None:
        self.points = DevicePoints(device, point_list, queues)
        self.link = Link(device, self.points.stations, self.points, self._handle_tick)
        self.link.may_connect = self._can_keep_events
        self.blocked_gateway_ids: set[str] = set()
        self._gateway_ids = point_list.gateway_ids
        self._tick_count = self._mistimed_count = 0
        self._next_warning_s = 0.0
        self._session: Session | None = None

    def set_blocked(self, gateway_id: str, is_blocked: bool) -> None:
        """While any of its gateways takes no readings, the device keeps its events."""
        (self.blocked_gateway_ids.add if is_blocked else self.blocked_gateway_ids.discard)(gateway_id)
        if is_blocked:
            self.link.disconnect(f"gateway_id={gateway_id!r} can neither send nor spool its readings")

    def _can_keep_events(self) -> bool:
        event_log = self.points.event_log
        return not self.blocked_gateway_ids and (event_log is None or not event_log.is_full)

    def _handle_tick(self, session: Session) -> None:
        points, name = self.points, self.link.device.name
        if points.needs_snapshot:
            points.needs_snapshot = False
            session.request_snapshot()
        self._tick_count, self._session = self._tick_count + 1 if session is self._session else 1, session
        if self._tick_count % EXPIRY_TICK_COUNT:
            return
        if points.expire_points():
            indices = np.unique(points.groups["gateway_index"][points.groups["was_frozen"]])
            gateway_ids = [self._gateway_ids[index] for index in indices]
            logger.warning("values_frozen", device=name, gateway_ids=gateway_ids[:10], option="max_unchanged_s")
        count = points.outcome_counts.item(rules.MISTIMED) + points.outcome_counts.item(rules.LATE)
        if self._tick_count < SETTLING_TICK_COUNT:
            self._mistimed_count = count
        elif count > self._mistimed_count and time.monotonic() >= self._next_warning_s:
            logger.warning("samples_late_or_mistimed", device=name, count=count - self._mistimed_count)
            self._mistimed_count, self._next_warning_s = count, time.monotonic() + WARNING_INTERVAL_S


class LogicalGateway:
    """Hands one gateway's queue to its client, just before each flush."""

    def __init__(
        self,
        gateway_id: str,
        index: int,
        queues: ReadingQueues,
        readers: list[DeviceReader],
        create_client: Callable[..., GatewayClient],
    ) -> None:
        self.acknowledged_count = 0
        self.event_log: EventLog | None = None
        self.reported_event_count = 0
        """The client has the readings of this many events of `event_log`, and submits them in the same flush."""
        self._index, self._queues, self._readers = index, queues, readers
        self._refused_readings: QueuedReadings | None = None
        self._is_mapped = False
        self.client = create_client(
            gateway_id,
            on_flush=self.report_queue,
            on_gap=self._handle_gap,
            on_connected=self._handle_connection,
            on_acknowledged=self._count_readings,
        )

    async def start(self) -> None:
        client = await self.client.__aenter__()
        try:
            self._map_sensors()
        except InvalidInputError:  # The spool's sensor table may be older than the model.
            with contextlib.suppress(UnavailableError):
                await client.wait_until_connected(SENSOR_TABLE_TIMEOUT_S)
            self._map_sensors()

    async def close(self) -> None:
        await self.client.close()
        if self._refused_readings is not None:
            raise UnavailableError(
                f"readings of gateway_id={self.client.gateway_id!r} could be neither sent nor spooled"
            )

    def report_queue(self) -> None:
        while readings := self._refused_readings or self._queues.take_readings(self._index):
            try:
                self.client.report_arrays(*readings)
            except UnavailableError:
                self._set_refused(readings)
                return
            except InvalidInputError as error:  # The client has voided that sensor, and has taken the other rows.
                logger.error("reading_invalid", gateway_id=self.client.gateway_id, cause=str(error))
            if self._refused_readings is not None:
                self._set_refused(None)
        if self.event_log is not None:
            self.reported_event_count = self.event_log.written_count

    def _set_refused(self, readings: QueuedReadings | None) -> None:
        self._refused_readings = readings
        for reader in self._readers:
            reader.set_blocked(self.client.gateway_id, readings is not None)

    def _map_sensors(self) -> None:
        breaker_ids, repeated_ids = set(self.client.breaker_ids), set(self.client.repeated_ids)
        for reader in self._readers:
            points = reader.points.points
            rows = np.flatnonzero(points["gateway_index"] == self._index)
            sensor_ids = [name.decode() for name in reader.points.sensor_ids[rows].tolist()]
            try:
                indices = self.client.get_sensor_indices(sensor_ids).tolist()
            except InvalidInputError as error:
                raise InvalidInputError(f"the point list has gateway_id={self.client.gateway_id!r}: {error}") from error
            columns = {
                "sensor_index": indices,
                "is_breaker": [sensor_id in breaker_ids for sensor_id in sensor_ids],
                "is_repeated": [sensor_id in repeated_ids for sensor_id in sensor_ids],
            }
            for name, column in columns.items():
                if points[name][rows].tolist() != column:
                    reader.link.disconnect("a model change has redefined its sensors")
                    points[name][rows] = column
        self._is_mapped = True

    def _handle_connection(self) -> None:
        if self._is_mapped:
            self._map_sensors()

    def _handle_gap(self) -> None:
        for reader in self._readers:
            reader.link.disconnect("this process was paused, or its clock has changed")

    def _count_readings(self, batch: Batch) -> None:
        self.acknowledged_count += batch.reading_count


class GatewayService:
    def __init__(self, config: GatewayConfig, point_list: PointList, profiles: Mapping[str, ConnectionProfile]) -> None:
        self._config, self._point_list, self._profiles = config, point_list, profiles
        self._queues = ReadingQueues(len(point_list.gateway_ids))
        self.readers = [DeviceReader(device, point_list, self._queues) for device in config.devices]
        self.gateways: list[LogicalGateway] = []

    @contextlib.asynccontextmanager
    async def run(self) -> AsyncIterator[None]:
        """Read the devices while the context lasts. At its end every point is voided, and the rest is spooled.

        An exception in any of its tasks ends the context.
        """
        event_log = None
        try:
            await self._start_gateways()
            verdicts = ClockVerdictFile(self._find_shared_path("clocks"), [reader.points for reader in self.readers])
            event_log = self._recover_events()
            async with asyncio.TaskGroup() as group:
                jobs = [] if event_log is None else [self._release_events(event_log), event_log.sync_on_request()]
                jobs.append(verdicts.keep_saving())
                for index, reader in enumerate(self.readers):
                    jobs.append(self._run_link(reader.link, index * LINK_START_INTERVAL_S))
                tasks = [group.create_task(job) for job in jobs]
                yield
                for task in tasks:
                    task.cancel()
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            results = await asyncio.gather(*map(LogicalGateway.close, self.gateways), return_exceptions=True)
            if error := next(filter(None, results), None):
                raise error
            if event_log is not None:
                event_log.release_events(event_log.written_count)

    def list_centres(self) -> dict[str, list[CentreStatus]]:
        """Return each gateway's status for each centre of a pair, by the centre's name."""
        centres: dict[str, list[CentreStatus]] = {}
        for status in (item for gateway in self.gateways for item in gateway.client.centres if item.name):
            centres.setdefault(status.name, []).append(status)
        return centres

    async def log_cluster_errors(self) -> None:
        """Run until cancelled."""
        logged_error = ""
        logged_centres: set[str] = set()
        while True:
            await asyncio.sleep(CLUSTER_CHECK_INTERVAL_S)
            clients = [gateway.client for gateway in self.gateways if not gateway.client.is_connected]
            error = str(clients[0].connection_error or "") if clients else ""
            if error and error != logged_error:
                logger.warning("cluster_unreachable", count=len(clients), gateway_id=clients[0].gateway_id, cause=error)
            logged_error = error
            centres = self.list_centres()
            failed = {name: item for name, items in centres.items() for item in items if not item.is_reachable}
            for name in failed.keys() - logged_centres:
                logger.warning(
                    "centre_unreachable", centre=name, cause=str(failed[name].connection_error or "no response")
                )
            logged_centres = set(failed)

    def _recover_events(self) -> EventLog | None:
        """Open the event log, and report what a crash has left in it like buffered events. PMUs have no events."""
        if not (devices := [reader.points for reader in self.readers if isinstance(reader.link.device, PolledDevice)]):
            return None
        event_log = EventLog(self._find_shared_path("events"))
        for gateway in self.gateways:
            gateway.event_log = event_log
        for reader in self.readers:
            if isinstance(reader.link.device, PolledDevice) and reader.link.device.sync_events:
                reader.link.call_when_synced = partial(event_log.call_when_synced, reader.points.device_id)
        recover_events(event_log, devices)
        return event_log

    async def _release_events(self, event_log: EventLog) -> None:
        """Release an event only when every client has flushed its readings, and has made that flush durable."""
        flushed: deque[tuple[float, int]] = deque()  # A monotonic time, and the events that were flushed before it.
        while True:
            await asyncio.sleep(RELEASE_INTERVAL_S)
            count = min(gateway.reported_event_count for gateway in self.gateways)
            if count > (flushed[-1][1] if flushed else event_log.released_count):
                flushed.append((time.monotonic(), count))
            if flushed:
                durable_until_s = min(gateway.client.find_durable_until_s() for gateway in self.gateways)
                while flushed and flushed[0][0] < durable_until_s:
                    event_log.release_events(flushed.popleft()[1])

    def _find_shared_path(self, suffix: str) -> Path:
        """The spools of these gateways are locked. Another one may have been the first in an earlier point list."""
        paths = [self._get_spool_path(gateway_id, suffix) for gateway_id in self._point_list.gateway_ids]
        return next(filter(Path.exists, paths), paths[0])

    def _get_spool_path(self, gateway_id: str, suffix: str) -> Path:
        return Path(self._config.spool_directory) / f"{quote(gateway_id, safe='')}.{suffix}"

    async def _run_link(self, link: Link, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        await link.run()

    async def _start_gateways(self) -> None:
        gateway_ids, limit = self._point_list.gateway_ids, asyncio.Semaphore(MAX_STARTING_COUNT)
        readers: list[list[DeviceReader]] = [[] for _ in gateway_ids]
        for reader in self.readers:
            for index in reader.points.gateway_indices.tolist():
                readers[index].append(reader)
        for index, gateway_id in enumerate(gateway_ids):
            self.gateways.append(LogicalGateway(gateway_id, index, self._queues, readers[index], self._create_client))

        async def start_gateway(index: int) -> None:
            async with limit:
                # The golden ratio spreads the flushes evenly over the interval, so that none waits for the others.
                phase = (index * 0.618034 - time.monotonic() / self._config.flush_interval_s) % 1
                await asyncio.sleep(phase * self._config.flush_interval_s if index else 0)
                await self.gateways[index].start()

        async with asyncio.TaskGroup() as group:
            for index in range(len(gateway_ids)):
                group.create_task(start_gateway(index))

    def _create_client(self, gateway_id: str, **callbacks: Any) -> GatewayClient:
        share_bytes = MAX_BUFFERED_BYTES // len(self._point_list.gateway_ids)
        return GatewayClient.from_profile(
            gateway_id,
            self._profiles[gateway_id],
            spool_directory=self._get_spool_path(gateway_id, "gateway"),
            flush_interval_s=self._config.flush_interval_s,
            max_buffered_bytes=min(share_bytes, MAX_GATEWAY_BUFFERED_BYTES),
            may_be_paused=self._config.may_be_paused,
            **callbacks,
        )


def load_service(config_path: Path) -> tuple[GatewayConfig, GatewayService]:
    config = load_gateway_config(config_path)
    if config.points is None or config.profiles is None:
        raise InvalidInputError(f"{config_path} needs `points` and `profiles`")
    point_list, profile_path = read_point_list(Path(config.points), config.devices), Path(config.profiles)
    if unused := [name for name, rows in point_list.device_rows.items() if not len(rows)]:
        raise InvalidInputError(f"{config.points} has no address of device {unused[0]!r}")
    if profile_path.is_dir():
        profiles = {name: load_profile(profile_path / f"{name}.toml") for name in point_list.gateway_ids}
    else:
        profiles = load_gateway_profiles(profile_path)
    if missing := [name for name in point_list.gateway_ids if name not in profiles]:
        raise InvalidInputError(f"{config.points} has gateway_id={missing[0]!r}, which is not in {profile_path}")
    return config, GatewayService(config, point_list, profiles)


def run_service(config_path: Path) -> None:
    """Run until SIGTERM or SIGINT."""

    async def serve_until_cancelled() -> None:
        task = asyncio.current_task()
        assert task is not None
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, lambda: task.cancelling() or task.cancel())
        with contextlib.suppress(asyncio.CancelledError), serve_metrics(service, config.metrics_address):
            async with service.run():
                freeze_heap()
                logger.info("gateway_started", device_count=len(service.readers), gateway_count=len(service.gateways))
                await service.log_cluster_errors()

    configure_logging("gateway")
    raise_open_file_limit()
    config, service = load_service(config_path)
    warm_up_kernels()
    uvloop.run(serve_until_cancelled())
