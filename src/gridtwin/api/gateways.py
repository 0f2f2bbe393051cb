"""The health of all gateways, collected once per second however many consoles ask."""

import asyncio
import itertools
import math
import time
from collections.abc import Awaitable, Callable
from typing import get_args

from gridtwin.model import gateways as timing
from gridtwin.model.system import System
from gridtwin.model.times import format_optional_time, format_time
from gridtwin.protocol.operator import GatewayInfo, GatewayReport, GatewayStatus, GatewayTimeliness
from gridtwin.telemetry.queries import GatewayHealth

SURVEY_LIFETIME_S = 1.0
GATEWAYS_PER_SLICE = 250
"""A long report yields to subscribers after this many gateways."""
_TIMELINESS: tuple[GatewayTimeliness, ...] = get_args(GatewayTimeliness)


def _get_timeliness(system: System, health: GatewayHealth, now_us: int) -> GatewayTimeliness | None:
    if not health.is_known:
        return None
    interval_s = system.sensors.gateway_flush_interval_s[health.gateway_index]
    interval_us = timing.MAX_UNDECLARED_INTERVAL_US if math.isnan(interval_s) else round(interval_s * 1e6)
    return _TIMELINESS[timing.classify_gateway(now_us - (health.reported_until_us or 0), interval_us)]


def classify_gateway(system: System, health: GatewayHealth, now_us: int) -> GatewayStatus:
    timeliness = _get_timeliness(system, health, now_us)
    if timeliness is None:
        return "unknown"
    if timeliness in ("silent", "expired"):
        return "silent"
    return "replaying" if health.backlog_reading_count else "reporting"


def _describe_gateway(system: System, health: GatewayHealth, status: GatewayStatus, now_us: int) -> GatewayInfo:
    return GatewayInfo(
        gateway_id=system.sensors.gateway_id[health.gateway_index].decode(),
        area=int(system.partition.gateway_start.searchsorted(health.gateway_index, side="right")) - 1,
        status=status,
        timeliness=_get_timeliness(system, health, now_us),
        is_connected=health.is_connected,
        reported_until=format_optional_time(health.reported_until_us),
        gaps=[(format_time(start_us), format_time(end_us)) for start_us, end_us in health.gaps],
        backlog_reading_count=health.backlog_reading_count,
        expected_completion=format_optional_time(health.expected_completion_us),
        clock_lead_s=None if health.clock_lead_us is None else health.clock_lead_us / 1e6,
        invalid_reading_count=health.invalid_reading_count,
        late_reading_share=health.late_reading_count / health.reading_count if health.reading_count else None,
    )


class GatewaySurvey:
    def __init__(self, healths: list[GatewayHealth], time_us: int) -> None:
        self._time_us = time_us
        self._healths = healths
        self._groups: dict[GatewayStatus, list[GatewayHealth]] = {}
        backlogs = [health for health in healths if health.backlog_reading_count]
        self._backlog_reading_count = sum(health.backlog_reading_count for health in backlogs)
        self._completion_us = max(filter(None, (health.expected_completion_us for health in backlogs)), default=None)

    async def create_report(
        self, system: System, status: GatewayStatus | None, gateway_index: int | None, limit: int
    ) -> GatewayReport:
        if not self._groups:
            self._groups = {group_status: [] for group_status in get_args(GatewayStatus)}
            for health in self._healths:
                self._groups[classify_gateway(system, health, self._time_us)].append(health)
        matches = (
            _describe_gateway(system, health, group_status, self._time_us)
            for group_status, group in self._groups.items()
            if status in (None, group_status)
            for health in group
            if gateway_index in (None, health.gateway_index)
        )
        gateways: list[GatewayInfo] = []
        while items := list(itertools.islice(matches, min(GATEWAYS_PER_SLICE, limit - len(gateways)))):
            gateways += items
            await asyncio.sleep(0)
        return GatewayReport(
            time=format_time(self._time_us),
            counts={group_status: len(group) for group_status, group in self._groups.items()},
            backlog_reading_count=self._backlog_reading_count,
            expected_completion=format_optional_time(self._completion_us),
            gateways=gateways,
        )


class GatewaySurveyor:
    def __init__(
        self, list_health: Callable[[], Awaitable[list[GatewayHealth]]], read_cluster_time_us: Callable[[], int]
    ) -> None:
        self._list_health = list_health
        self._read_cluster_time_us = read_cluster_time_us
        self._task: asyncio.Task[GatewaySurvey] | None = None
        self._expires_at_s = 0.0

    async def get_survey(self) -> GatewaySurvey:
        if self._task is None or (self._task.done() and time.monotonic() >= self._expires_at_s):
            self._expires_at_s = time.monotonic() + SURVEY_LIFETIME_S
            self._task = asyncio.create_task(self._collect_survey())
        return await asyncio.shield(self._task)

    async def _collect_survey(self) -> GatewaySurvey:
        time_us = self._read_cluster_time_us()
        return GatewaySurvey(await self._list_health(), time_us)
