"""A gateway process: sends its share of the gateways' flushes on schedule, open loop."""

import asyncio
import contextlib
import gc
import math
import os
import signal
import threading
import time
from collections import deque
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import structlog
import uvloop

from gridtwin.arrays import IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.shard_map import choose_block_count, create_initial_map
from gridtwin.model.system import get_gateway_areas
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import READING_SIZE
from gridtwin.protocol.gateway_tls import has_handshake_backlog
from gridtwin.runtime.process import collapse_huge_pages, raise_open_file_limit
from gridtwin.runtime.profile import ConnectionProfile, load_gateway_profiles
from gridtwin.simulator.compilation import warm_up_traffic
from gridtwin.simulator.encoding import encode_flushes
from gridtwin.simulator.gateway import SimulatedGateway
from gridtwin.simulator.record import GatewayRecord
from gridtwin.simulator.recorder import Recorder
from gridtwin.simulator.simulation import Simulation

MAX_LAG_US = 3_000_000
"""A flush that is later than this is skipped, as after a suspension of the machine."""
SCHEDULE_NICENESS = -10
"""Real gateways have their own processors. A process that waits for a core among busy servers falls behind, which makes
those busier; see journal/overload-feedback.md."""
MAX_BUSY_US = 5000
"""A late process sends for this long before it lets the event loop read responses."""
MAX_CONNECTING_LAG_US = 10_000
MAX_CONNECTION_BURST_COUNT = 3
SLOW_CONNECTION_INTERVAL_US = 15_000
"""Between replay connections, and between live connections while the lag exceeds MAX_CONNECTING_LAG_US."""
DRAIN_TIMEOUT_S = 10.0
PROCESS_BUFFER_BYTES = 768 << 20
"""The limit for unacknowledged flushes, divided among the process's gateways by their peak rates."""
MIN_GATEWAY_BUFFER_BYTES = 1 << 20

logger = structlog.get_logger()


class _EncodedFlush(NamedTuple):
    rows: list[tuple[int, int, int, bool, bool, bool, bool]]
    """FLUSH_DTYPE, for each gateway."""
    base_us: list[int]
    bodies: memoryview


def select_gateways(traffic_rank: IndexArray, gateway_shard: IndexArray, index: int, count: int) -> IndexArray:
    """Return the gateways of process `index` of `count`: a stride of some shards' gateways, ordered by rate.

    Reading back costs a process one scan of each shard that it wrote to, so the processes divide the shards among
    themselves as far as they can do so evenly.
    """
    group_count = math.gcd(count, int(gateway_shard.max()) + 1)
    if np.bincount(gateway_shard % group_count).min() < count // group_count:
        group_count = 1
    indices = np.argsort(traffic_rank).astype(np.int32)
    group: IndexArray = indices[gateway_shard[indices] % group_count == index % group_count]
    return group[index // group_count :: count // group_count]


class GatewayProcess:
    """Runs the gateways that `select_gateways` assigns to it.

    A thread generates the next flush of all its gateways in one call, while the event loop sends the present one.
    """

    def __init__(
        self,
        simulation: Simulation,
        profiles: Mapping[str, ConnectionProfile],
        index: int,
        count: int,
        is_recorded: bool,
    ) -> None:
        traffic = simulation.traffic
        if not 0 <= index < count <= traffic.gateway_count:
            raise InvalidInputError(f"{index=} and {count=}; expected 0 <= index < count <= {traffic.gateway_count}")
        warm_up_traffic(traffic)
        self._simulation = simulation
        cluster, area_count = simulation.scenario.cluster, simulation.system.partition.area_count
        block_count = choose_block_count(area_count, cluster.shard_count, cluster.worker_count)
        shard_map = create_initial_map(area_count, cluster.shard_count, block_count)
        gateway_shard = shard_map.shard[get_gateway_areas(simulation.system)]
        indices = select_gateways(simulation.tables.gateways["traffic_rank"], gateway_shard, index, count)
        phases_us = simulation.tables.gateways["phase_us"]
        indices = indices[np.argsort(phases_us[indices], kind="stable")]
        self._indices, self._phases_us = indices, phases_us[indices]
        self._slots = [
            (phase_us, np.flatnonzero(self._phases_us == phase_us).tolist())
            for phase_us in np.unique(self._phases_us).tolist()
        ]
        self.recorder = Recorder(simulation, indices) if is_recorded else None
        peak_counts = traffic.schedule.extra_counts[:, indices].max(axis=0) + 1.0
        buffer_sizes = np.maximum(MIN_GATEWAY_BUFFER_BYTES, PROCESS_BUFFER_BYTES * peak_counts / peak_counts.sum())
        self._gateways = []
        for row, gateway_index in enumerate(indices.tolist()):
            gateway_id = simulation.system.sensors.gateway_id[gateway_index].decode()
            if gateway_id not in profiles:
                raise InvalidInputError(f"the cluster has no {gateway_id=}; it was initialized for another grid")
            profile, size = profiles[gateway_id], int(buffer_sizes[row])
            self._gateways.append(SimulatedGateway(simulation, gateway_index, row, profile, self.recorder, size))
        self._unconnected = deque(self._gateways)
        self._awaiting_replay: deque[SimulatedGateway] = deque()
        self._last_connection_us = self._last_yield_us = 0
        self.cpu_cores = 0.0
        """The CPU used by this process during the measured period."""

    async def run_schedule(self, repeat: bool = False) -> None:
        """Send every flush of the run and wait for the responses. With `repeat`, run until cancelled."""
        scenario, loop = self._simulation.scenario, asyncio.get_running_loop()
        interval_us = scenario.flush_interval_us
        replay_index = scenario.get_offset_us(scenario.backlog.start_s) // interval_us if scenario.backlog else math.inf
        end_index = math.inf if repeat else scenario.flush_count
        start_cpu_s, start_s = time.process_time(), time.monotonic()
        executor = ThreadPoolExecutor(1, "generator")
        try:
            next_index = 0
            generation = loop.run_in_executor(executor, self._generate_flush, 0)
            while self._unconnected and get_system_time_us() < self._simulation.start_time_us:
                self._unconnected.popleft().connect()
                await asyncio.sleep(0.001)
            while next_index < end_index:
                flush_index, flush = next_index, await generation
                oldest_index = (get_system_time_us() - self._simulation.start_time_us - MAX_LAG_US) // interval_us
                next_index = int(min(max(flush_index + 1, oldest_index), end_index))
                if next_index < end_index:
                    generation = loop.run_in_executor(executor, self._generate_flush, next_index)
                if flush_index <= scenario.get_offset_us(0) // interval_us:
                    start_cpu_s, start_s = time.process_time(), time.monotonic()
                if flush_index == 0:  # The connections exist now, and most of a flush's time is cache and TLB misses.
                    threading.Thread(target=collapse_huge_pages, daemon=True).start()
                if flush_index >= replay_index:
                    replay_index = math.inf
                    self._awaiting_replay.extend(self._gateways)
                await self._send_flush(flush_index, flush)
                if next_index > flush_index + 1:
                    self._skip_flushes(flush_index + 1, next_index)
            self.cpu_cores = (time.process_time() - start_cpu_s) / max(time.monotonic() - start_s, 1e-3)
            await self._drain_gateways()
        finally:
            executor.shutdown()
            for gateway in self._gateways:
                await gateway.client.close(0.0)

    def _generate_flush(self, flush_index: int) -> _EncodedFlush:
        traffic = self._simulation.traffic
        flushes, readings = traffic.generate_flushes(self._indices, flush_index)
        start_us = (flush_index - 1) * traffic.schedule.flush_interval_us + traffic.schedule.phase_us[self._indices]
        bodies, times_us = encode_flushes(flushes, readings, start_us)
        if self.recorder is not None:
            self.recorder.add_flushes(flush_index, flushes, readings, times_us[:, 1])
        return _EncodedFlush(flushes.tolist(), times_us[:, 0].tolist(), bodies)

    async def _send_flush(self, flush_index: int, flush: _EncodedFlush) -> None:
        interval_us = self._simulation.scenario.flush_interval_us
        sent_at_us = [0] * len(self._gateways)
        for phase_us, rows in self._slots:
            send_us = flush_index * interval_us + phase_us
            await self._wait_until(self._simulation.start_time_us + send_us)
            for row in rows:
                first, last, lost_status_count, is_online, is_due, _, has_unset_clock = flush.rows[row]
                gateway = self._gateways[row]
                end_us = send_us - gateway.link_delay_us
                if not is_online:
                    gateway.go_offline()
                    continue
                if has_unset_clock != gateway.has_unset_clock:
                    gateway.set_clock(has_unset_clock, end_us - interval_us)
                if not gateway.is_online:
                    gateway.go_online(end_us - interval_us)
                    self._unconnected.append(gateway)
                if not is_due:
                    continue
                if lost_status_count:
                    gateway.report_gap(end_us)
                # A copy, so that one unacknowledged batch does not retain those of all gateways.
                body = flush.bodies[first * READING_SIZE : last * READING_SIZE].tobytes()
                sent_at_us[row] = get_system_time_us()
                gateway.send_flush(flush_index, body, flush.base_us[row], end_us)
        if self.recorder is not None:
            self.recorder.add_transmissions(flush_index, sent_at_us)

    async def _wait_until(self, time_us: int) -> None:
        now_us = get_system_time_us()
        self._open_connection(now_us, now_us - time_us)
        if now_us < time_us or now_us - self._last_yield_us > MAX_BUSY_US:
            # The event loop's timers have a resolution of 1 ms.
            await asyncio.sleep(max(0, math.ceil((time_us - now_us) / 1000)) / 1000)
            self._last_yield_us = get_system_time_us()

    def _open_connection(self, now_us: int, lag_us: int) -> None:
        """Open one connection, or several while neither the schedule nor TLS handshakes are behind.

        Real gateways have a processor each. Hundreds of simultaneous TLS handshakes on this one would stop the
        schedule and time out, so they start as fast as the schedule allows. That delay counts as reconnection time.
        """
        elapsed_us = now_us - self._last_connection_us
        if self._unconnected:
            if lag_us < MAX_CONNECTING_LAG_US or elapsed_us > SLOW_CONNECTION_INTERVAL_US:
                self._last_connection_us = now_us
                is_prompt = lag_us < MAX_CONNECTING_LAG_US and not has_handshake_backlog()
                for _ in range(min(MAX_CONNECTION_BURST_COUNT if is_prompt else 1, len(self._unconnected))):
                    self._unconnected.popleft().connect()
        elif self._awaiting_replay and elapsed_us > SLOW_CONNECTION_INTERVAL_US:
            self._last_connection_us = now_us
            self._awaiting_replay.popleft().start_replay()

    def _skip_flushes(self, start_index: int, end_index: int) -> None:
        interval_us = self._simulation.scenario.flush_interval_us
        for gateway, phase_us in zip(self._gateways, self._phases_us.tolist(), strict=True):
            gateway.report_gap((end_index - 1) * interval_us + phase_us - gateway.link_delay_us)
        if self.recorder is not None:
            self.recorder.skipped_flush_count += (end_index - start_index) * len(self._gateways)

    async def _drain_gateways(self) -> None:
        for gateway in self._gateways:
            gateway.stop_replay()
            gateway.client.start()
        deadline_s = time.monotonic() + DRAIN_TIMEOUT_S
        while time.monotonic() < deadline_s and any(gateway.client.unacknowledged_count for gateway in self._gateways):
            await asyncio.sleep(0.05)


@contextlib.contextmanager
def raise_priority() -> Iterator[None]:
    """Give this thread and its new threads SCHEDULE_NICENESS, if the user may (CAP_SYS_NICE or RLIMIT_NICE)."""
    niceness = os.getpriority(os.PRIO_PROCESS, 0)
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, min(niceness, SCHEDULE_NICENESS))
    try:
        yield
    finally:
        os.setpriority(os.PRIO_PROCESS, 0, niceness)


def run_gateways(simulation: Simulation, config_path: Path, index: int = 0, count: int = 1) -> GatewayRecord:
    """Run one process's gateways against the cluster of `config_path` for the whole scenario."""
    process = _create_process(simulation, config_path, index, count, is_recorded=True)
    with raise_priority():
        uvloop.run(process.run_schedule())
    assert process.recorder is not None
    record = process.recorder.build_record(process.cpu_cores)
    if not record.summary.is_schedule_held:
        summary = record.summary
        logger.warning("schedule_missed", lag_p99_ms=summary.schedule_lag_p99_ms, skipped=summary.skipped_flush_count)
    return record


def repeat_gateways(simulation: Simulation, config_path: Path, index: int = 0, count: int = 1) -> None:
    """Run one process's gateways until SIGTERM or SIGINT, repeating ground truth and keeping no record."""

    async def run_until_signal() -> None:
        task = asyncio.create_task(process.run_schedule(repeat=True))
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()

    process = _create_process(simulation, config_path, index, count, is_recorded=False)
    uvloop.run(run_until_signal())


def _create_process(
    simulation: Simulation, config_path: Path, index: int, count: int, is_recorded: bool
) -> GatewayProcess:
    raise_open_file_limit()
    profiles = load_gateway_profiles(Path(config_path).parent / "clients" / "gateways.toml")
    process = GatewayProcess(simulation, profiles, index, count, is_recorded)
    gc.collect()
    gc.freeze()  # A full collection of Numba's objects would delay the schedule by about 100 ms.
    return process
