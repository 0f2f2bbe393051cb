"""A probe that sends a few days-old readings as one of the gateways, and follows them through the public API.

Nothing else has that event time, so every answer about it is known exactly. The readings include a duplicate (P2), a
conflict (P2) and an invalid value (P3); a later version must contain them (P9), and an earlier one must not (P8).
"""

import asyncio
import math
from pathlib import Path

import numpy as np

from gridtwin.client.gateway import GatewayClient
from gridtwin.client.operator import OperatorClient
from gridtwin.errors import GridtwinError
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import Batch, create_batches
from gridtwin.protocol.gateway import Rejection
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.clock import sleep_until
from gridtwin.verification.summary import Findings

AGE_US = 3 * 86_400_000_000
"""Older than any backlog, and than the event times of a gateway with a wrong clock."""
CONFLICT_OFFSET_US = 20_000_000
MAX_REVISION_DELAY_S = 5.0
REVISION_POLL_INTERVAL_S = 0.25
ACKNOWLEDGEMENT_TIMEOUT_S = 15.0
VOLTAGE_PU = 1.015625
CONFLICTING_VOLTAGE_PU = 0.984375


class _BatchQueue:
    """A BacklogSource."""

    def __init__(self, batches: list[Batch]) -> None:
        self._batches = batches

    @property
    def remaining_reading_count(self) -> int:
        return sum(batch.reading_count for batch in self._batches)

    def read_batch(self, max_reading_count: int) -> Batch | None:
        return self._batches.pop(0) if self._batches else None


class LateReadingProbe:
    def __init__(self, simulation: Simulation, client: OperatorClient, profiles_path: Path, findings: Findings) -> None:
        self._simulation, self._client, self._findings = simulation, client, findings
        system = simulation.system
        voltage_sensors = np.flatnonzero(system.sensors.kind == SensorKind.VOLTAGE_PU)
        sensor = np.random.default_rng([simulation.seed, 4]).choice(voltage_sensors)
        gateway, bus = system.sensors.gateway_index[sensor], system.sensors.element_index[sensor]
        self._gateway_id = system.sensors.gateway_id[gateway].decode()
        self._profile = load_gateway_profiles(profiles_path)[self._gateway_id]
        self._area = int(np.searchsorted(system.partition.bus_start, bus, side="right")) - 1
        self._bus_row = bus - system.partition.bus_start[self._area]
        self._wire_index = sensor - system.gateway_sensor_start[gateway]
        self._time_us = simulation.start_time_us - AGE_US
        self._context = f"a late reading of sensor {system.sensors.id[sensor].decode()}"

    async def run(self) -> None:
        simulation = self._simulation
        duration_s = min(simulation.scenario.duration_s, simulation.scenario.cluster.retention_s or math.inf)
        # Once versions have expired, a query for an older time is refused.
        await sleep_until(simulation.measurement_start_us + round(duration_s * 1e6 / 2))
        try:
            earlier_version = (await self._client.get_status([0])).version
            await self._send_readings()
            later_version = await self._wait_for_revision()
            await self._check_stored_readings()
            self._findings.mark_checked("P8")
            if await self._get_voltage(self._time_us + 1, earlier_version) is not None:
                self._findings.add_violation("P8", f"version={earlier_version} contains {self._context} sent after it")
            if await self._get_voltage(self._time_us + CONFLICT_OFFSET_US, later_version) is not None:
                self._findings.add_violation("P2", f"{self._context} is trusted although it has two values")
        except GridtwinError as error:
            self._findings.add_note(f"the probe with {self._context} did not finish: {error}")

    async def check(self) -> None:
        """Everything is checked during the run."""

    async def _send_readings(self) -> None:
        index, time_us, conflict_us = self._wire_index, self._time_us, self._time_us + CONFLICT_OFFSET_US
        batches = [
            *create_batches(index, [conflict_us] * 2, [VOLTAGE_PU, CONFLICTING_VOLTAGE_PU]),
            *create_batches(index, [time_us - 1, time_us], [np.nan, VOLTAGE_PU]),
            *create_batches(index, time_us, VOLTAGE_PU),
        ]
        rejections: list[Rejection] = []
        gateway = GatewayClient.from_profile(
            self._gateway_id,
            self._profile,
            spool_directory=None,
            flush_interval_s=None,
            backlog=_BatchQueue(batches),
            on_rejected=lambda _batch, rejection: rejections.append(rejection),
        )
        try:
            gateway.start()
            await gateway.drain(ACKNOWLEDGEMENT_TIMEOUT_S)
        finally:
            await gateway.close(0.0)
        causes = [(item.event_time_us, bool(item.message)) for rejection in rejections for item in rejection.readings]
        if set(causes) != {(time_us - 1, True)} or any(rejection.is_whole_batch for rejection in rejections):
            self._findings.add_violation("P3", f"a batch with one NaN among valid readings got {rejections=}")

    async def _wait_for_revision(self) -> int:
        """Return the first polled version that contains the reading. The time that a query takes is not counted."""
        self._findings.mark_checked("P9")
        acknowledged_at_us = get_system_time_us()
        while True:
            requested_at_us = get_system_time_us()
            status = await self._client.get_status([self._area])
            delay_s = (requested_at_us - acknowledged_at_us) / 1e6
            if (voltage_pu := await self._get_voltage(self._time_us, status.version)) is not None:
                self._findings.add_maximum("late_reading_delay_s", delay_s)
                if abs(voltage_pu - VOLTAGE_PU) > 1e-3:
                    self._findings.add_violation("P9", f"{self._context}, {VOLTAGE_PU}, gives {voltage_pu=}")
                return status.version
            if delay_s - status.age_s > MAX_REVISION_DELAY_S and not status.stale:
                self._findings.add_violation(
                    "P9", f"version={status.version} lacks {self._context} after {delay_s:.1f} s"
                )
                return status.version
            if requested_at_us > self._simulation.end_us + 2 * MAX_REVISION_DELAY_S * 1e6:
                raise GridtwinError("no current version was published")
            await asyncio.sleep(REVISION_POLL_INTERVAL_S)

    async def _get_voltage(self, time_us: int, version: int) -> float | None:
        update = await self._client.get_past_update(time_us, version, [self._area])
        cell = update.get_state(self._area).buses[self._bus_row, 0]
        return None if cell["label"] == Label.UNKNOWN else float(cell["value"])

    async def _check_stored_readings(self) -> None:
        start_us, conflict_us = self._time_us - 1, self._time_us + CONFLICT_OFFSET_US
        readings = await self._client.read_readings(start_us, conflict_us + 1, gateway_id=self._gateway_id)
        stored = sorted(readings[["event_time_us", "value", "is_conflict"]].tolist())
        expected = [
            (self._time_us, VOLTAGE_PU, False),
            (conflict_us, CONFLICTING_VOLTAGE_PU, True),
            (conflict_us, VOLTAGE_PU, True),
        ]
        if stored != expected:
            self._findings.add_violation(
                "P2", f"(time, value, is_conflict) of {self._context} are {stored}; expected {expected}"
            )
