"""The alarm list that all operators share."""

from collections.abc import Callable
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import hdrs, web

from gridtwin.alarms.table import AlarmTable
from gridtwin.api.contingency_alarms import select_readable_alarms
from gridtwin.api.limits import BULK, WRITE
from gridtwin.api.routing import Call, Parameters, RouteTable
from gridtwin.errors import InvalidInputError
from gridtwin.model.times import format_time
from gridtwin.protocol.alarms import Alarm, AlarmCommand, AlarmHistory, AlarmList, ShelveCommand
from gridtwin.protocol.subscription import STALE_AFTER_S

routes = RouteTable("Alarms")


class ListParameters(Parameters):
    after: Annotated[int | None, msgspec.Meta(description="The revision of a list that the caller holds.")] = None


class HistoryParameters(Parameters):
    page: Annotated[int, msgspec.Meta(ge=0, description="A response's next_page; by default the newest.")] | None = None


@routes.add("GET", "/v1/alarms", rate_limit=BULK, response_type=AlarmList)
async def list_alarms(call: Call, parameters: ListParameters) -> web.StreamResponse:
    """Return the open alarms, or those that changed after a revision. Every confirmed change is included."""
    service = call.services.alarms
    await service.tables.get_head()
    table, progress, age_s = service.store.table, service.store.progress, service.get_age_s()
    changed = None if parameters.after is None else table.list_changed(parameters.after)
    alarms = AlarmList(
        revision=table.revision,
        version=progress.version if progress else None,
        as_of=format_time(progress.as_of_us) if progress else None,
        age_s=age_s,
        stale=age_s is None or age_s > STALE_AFTER_S,
        is_complete=changed is None,
        alarms=select_readable_alarms(call.request, list(table.open.values()) if changed is None else changed),
        gaps=[gap for gap in table.gaps if changed is None or gap.revision > (parameters.after or 0)],
    )
    headers: dict[str, str] = {hdrs.CONTENT_TYPE: "application/json"}
    return await call.services.renderer.send(call.request, [msgspec.json.encode(alarms)], headers)


@routes.add("GET", "/v1/alarms/history", rate_limit=BULK)
async def list_closed_alarms(call: Call, parameters: HistoryParameters) -> AlarmHistory:
    """Return a page of the alarms that have left the list, the most recently closed first."""
    await call.services.alarms.tables.get_head()
    history = await call.services.alarms.store.read_history(parameters.page)
    return AlarmHistory(select_readable_alarms(call.request, history.alarms), history.next_page)


async def _commit_command(call: Call, plan: Callable[[AlarmTable], list[Alarm]]) -> list[Alarm]:
    def plan_if_permitted(table: AlarmTable) -> list[Alarm]:
        call.require_valid_credential()  # The command may have waited behind others.
        return plan(table)

    return await call.services.alarms.store.commit_command(plan_if_permitted)


@routes.add("POST", "/v1/alarms/acknowledge", role="operator", rate_limit=WRITE, is_audited=True)
async def acknowledge_alarms(call: Call, body: AlarmCommand) -> list[Alarm]:
    """Acknowledge alarms in the caller's name, and return those that this changed. The change is then durable."""
    now_us = call.services.context.clock.get_time_us()
    plan = partial(AlarmTable.plan_acknowledgement, command=body, name=call.principal.name, now_us=now_us)
    return await _commit_command(call, plan)


@routes.add("POST", "/v1/alarms/shelve", role="operator", rate_limit=WRITE, is_audited=True)
async def shelve_alarms(call: Call, body: ShelveCommand) -> list[Alarm]:
    """Shelve alarms and their recurrences for a time, or take them off the shelf, and return those that changed."""
    if body.duration_s and not body.reason.strip():
        raise InvalidInputError("reason is empty; expected why the alarms are shelved")
    now_us = call.services.context.clock.get_time_us()
    name = call.principal.name
    plan = partial(AlarmTable.plan_shelving, command=body, name=name, now_us=now_us)
    repeated: list[Alarm] = []

    def plan_once(table: AlarmTable) -> list[Alarm]:
        repeated[:] = table.list_shelved_by_command(body, name)
        return [] if repeated else plan(table)

    return await _commit_command(call, plan_once) or repeated
