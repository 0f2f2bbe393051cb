"""Logs that flows have contradicted a crew report, so that it applies in no later frame, on any replica."""

import asyncio
from collections.abc import Callable, Mapping
from typing import Protocol

import numpy as np
import structlog
from msgspec.structs import replace

from gridtwin.errors import GridtwinError
from gridtwin.model.frame import Frame
from gridtwin.model.sensors import Position
from gridtwin.model.state import Reason, State
from gridtwin.model.system import System
from gridtwin.telemetry.overrides import Override

RETRY_DELAY_S = 0.2
MAX_TRY_COUNT = 50

logger = structlog.get_logger()


class OverrideStore(Protocol):
    async def list_sensor_overrides(self, sensor_index: int, as_of_us: int) -> list[Override]: ...

    async def append_override(self, override: Override) -> None: ...


def find_contradicted_breakers(frame: Frame, state: State) -> list[int]:
    """Return the area's breakers whose position the flows decide, and against their crew report."""
    reported = frame.breakers["override_position"]
    if not reported.any():
        return []
    is_decided = (reported != 0) & (state.breakers["reason"] == Reason.INFERRED_FROM_FLOWS)
    return list(np.flatnonzero(is_decided & (state.breakers["position"] != reported)).tolist())


class Overruler:
    """Writes in the background. Until the record is durable, each version finds the contradiction again."""

    def __init__(self, create_store: Callable[[System], OverrideStore]) -> None:
        self._create_store = create_store
        self._tasks: dict[bytes, asyncio.Task[None]] = {}

    def review_states(
        self, system: System, as_of_us: int, frames: Mapping[int, Frame | None], states: Mapping[int, State]
    ) -> None:
        for area, frame in frames.items():
            for row in find_contradicted_breakers(frame, states[area]) if frame is not None else ():
                sensor = int(system.breakers.sensor_index[system.partition.breaker_start[area] + row])
                sensor_id, breaker = bytes(system.sensors.id[sensor]), states[area].breakers[row]
                if sensor_id not in self._tasks or self._tasks[sensor_id].done():
                    times_us = as_of_us - int(breaker["evidence_age_us"]), as_of_us
                    self._tasks[sensor_id] = asyncio.create_task(
                        _overrule_report(self._create_store(system), sensor, Position(breaker["position"]), *times_us)
                    )


async def _overrule_report(
    store: OverrideStore, sensor_index: int, position: Position, evidence_time_us: int, as_of_us: int
) -> None:
    """Overrule the report that was in force at `as_of_us`, if the flow readings are newer than it."""
    for _ in range(MAX_TRY_COUNT):
        try:
            for report in await store.list_sensor_overrides(sensor_index, as_of_us):
                is_contradicted = report.position not in (None, position.name.lower())
                if is_contradicted and report.created_at_us < evidence_time_us and not report.overruled_at_us:
                    await store.append_override(replace(report, overruled_at_us=as_of_us))
            return
        except GridtwinError as error:
            logger.warning("overruling_failed", sensor_index=sensor_index, error=str(error))
            await asyncio.sleep(RETRY_DELAY_S)
