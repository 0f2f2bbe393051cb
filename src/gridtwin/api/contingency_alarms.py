"""Applies each finished run of the continuous N-1 analysis to the alarm list."""

import asyncio
from typing import TYPE_CHECKING

import structlog
from aiohttp import hdrs, web

from gridtwin.alarms.contingencies import ContingencyConditions
from gridtwin.alarms.elements import describe_elements
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.head.manifest import Manifest
from gridtwin.model.grid import get_end_buses
from gridtwin.model.system import System
from gridtwin.model.times import format_time
from gridtwin.protocol.alarms import Alarm
from gridtwin.protocol.contingencies import MAX_PAGE_ROW_COUNT
from gridtwin.runtime.status import fetch_node_status, get_release
from gridtwin.whatif.contingencies.messages import Page

if TYPE_CHECKING:
    from gridtwin.api.services import Services

POLL_INTERVAL_S = 2.0

logger = structlog.get_logger()


def select_readable_alarms(request: web.Request, alarms: list[Alarm]) -> list[Alarm]:
    """A Python client before release 0.5.0, which has aiohttp's User-Agent, refuses a list with an unknown kind."""
    is_old_client = " aiohttp/" in request.headers.get(hdrs.USER_AGENT, "")
    return [alarm for alarm in alarms if alarm.kind != "contingency"] if is_old_client else alarms


def describe_conditions(system: System) -> ContingencyConditions:
    generators, bus_ids = system.grid.generators, system.grid.buses.id
    generator_bus_ids = dict(zip(generators.id.tolist(), bus_ids[generators.bus_index].tolist(), strict=True))
    return ContingencyConditions(describe_elements(system), generator_bus_ids, bus_ids[get_end_buses(system.grid)])


class ContingencyAlarms:
    def __init__(self, services: "Services") -> None:
        self._services, self._applied_version = services, 0
        self._conditions: tuple[str, ContingencyConditions] | None = None

    async def run(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            try:
                if self._services.alarms.is_leader:
                    await self._apply_new_run()
            except GridtwinError as error:
                logger.debug("contingency_alarms_delayed", error=str(error))

    async def _is_upgrading(self) -> bool:
        """An API node of an earlier release could not read a list with these alarms."""
        context = self._services.context
        statuses = await asyncio.gather(
            *(fetch_node_status(node, context.peers) for node in context.config.get_nodes("api"))
        )
        return any(item.process is not None and item.process.release != get_release() for item in statuses)

    async def _load_conditions(self, manifest: Manifest) -> ContingencyConditions:
        system = await self._services.reader.load_model(manifest)
        if self._conditions is None or self._conditions[0] != system.content_hash:
            self._conditions = system.content_hash, await asyncio.to_thread(describe_conditions, system)
        return self._conditions[1]

    async def _apply_missing_run(self) -> None:
        context, store = self._services.context, self._services.alarms.store
        conditions = await self._load_conditions(await self._services.reader.get_head())
        now, is_enabled = format_time(context.clock.get_time_us()), context.config.contingencies.cores_per_node > 0
        if changes := conditions.list_changes_without_run(store.table.open.values(), now, is_enabled):
            await store.commit_alarms(lambda table: table.plan_conditions(changes))

    async def _apply_new_run(self) -> None:
        services = self._services
        try:
            run = (await services.contingencies.get_status(Page(0, 0), is_for_person=False)).finished
        except UnavailableError:
            run = None
        has_alarms = any(alarm.kind == "contingency" for alarm in services.alarms.store.table.open.values())
        if run is None or run.is_stale:
            self._applied_version = 0
            if has_alarms:
                await self._apply_missing_run()
            return
        if run.version <= self._applied_version:
            return
        row_count, version = run.finding_counts["no_solution"] + run.finding_counts["limit"], run.version
        if row_count or has_alarms:
            for offset in range(0, row_count, MAX_PAGE_ROW_COUNT):
                page = Page(offset, min(row_count - offset, MAX_PAGE_ROW_COUNT))
                part = (await services.contingencies.get_status(page, is_for_person=False)).finished
                if part is None or (part.version, part.finished_count) != (version, run.finished_count):
                    return
                run.contingencies += part.contingencies
            if await self._is_upgrading():
                return
            conditions, finished = await self._load_conditions(await services.reader.get_manifest(version)), run
            await services.alarms.store.commit_alarms(
                lambda table: table.plan_conditions(conditions.list_changes(finished, table.open.values()))
            )
        self._applied_version = version
