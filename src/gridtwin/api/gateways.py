"""The health of all gateways, collected once per second however many consoles ask."""

import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable
from typing import get_args

from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.system import System
from gridtwin.model.times import format_optional_time, format_time
from gridtwin.protocol.operator import GatewayInfo, GatewayReport, GatewayStatus
from gridtwin.telemetry.queries import GatewayHealth

SURVEY_LIFETIME_S = 1.0
GATEWAYS_PER_SLICE = 250
"""A long report yields to subscribers after this many gateways."""


def classify_gateway(health: GatewayHealth, now_us: int) -> GatewayStatus:
    if not health.is_known:
        return "unknown"
    if (health.reported_until_us or 0) < now_us - MAX_READING_AGE_US:
        return "silent"
    return "replaying" if health.backlog_reading_count else "reporting"


def _describe_gateway(system: System, health: GatewayHealth, status: GatewayStatus) -> GatewayInfo:
    return GatewayInfo(
        gateway_id=system.sensors.gateway_id[health.gateway_index].decode(),
        area=int(system.partition.gateway_start.searchsorted(health.gateway_index, side="right")) - 1,
        status=status,
        is_connected=health.is_connected,
        reported_until=format_optional_time(health.reported_until_us),
        gaps=[(format_time(start_us), format_time(end_us)) for start_us, end_us in health.gaps],
        backlog_reading_count=health.backlog_reading_count,
        expected_completion=format_optional_time(health.expected_completion_us),
        clock_lead_s=None if health.clock_lead_us is None else health.clock_lead_us / 1e6,
        invalid_reading_count=health.invalid_reading_count,
    )


class GatewaySurvey:
    def __init__(self, healths: list[GatewayHealth], time_us: int) -> None:
        self._time_us = time_us
        self._groups: dict[GatewayStatus, list[GatewayHealth]] = {status: [] for status in get_args(GatewayStatus)}
        for health in healths:
            self._groups[classify_gateway(health, time_us)].append(health)
        backlogs = [health for health in healths if health.backlog_reading_count]
        self._backlog_reading_count = sum(health.backlog_reading_count for health in backlogs)
        self._completion_us = max(filter(None, (health.expected_completion_us for health in backlogs)), default=None)

    async def create_report(
        self, system: System, status: GatewayStatus | None, gateway_index: int | None, limit: int
    ) -> GatewayReport:
        matches = (
            _describe_gateway(system, health, group_status)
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
