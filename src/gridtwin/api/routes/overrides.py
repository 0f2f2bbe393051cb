"""Crew reports of breaker positions, and suppressed sensors."""

import msgspec

from gridtwin.api.limits import WRITE
from gridtwin.api.routing import Call, RouteTable
from gridtwin.errors import InvalidInputError
from gridtwin.model.system import System
from gridtwin.model.times import format_optional_time, format_time, parse_time
from gridtwin.protocol.operator import OverrideInfo, OverrideRequest
from gridtwin.protocol.sensor_info import describe_sensor
from gridtwin.telemetry.overrides import Override

MAX_REQUEST_AGE_US = 60_000_000
MAX_REQUEST_LEAD_US = 1_000_000

routes = RouteTable("Overrides")


def _describe_override(system: System, override: Override) -> OverrideInfo:
    return OverrideInfo(
        kind=override.kind,
        sensor=describe_sensor(system, override.sensor_index),
        position=override.position,
        author=override.author,
        reason=override.reason,
        created_at=format_time(override.created_at_us),
        expires_at=format_time(override.expires_at_us),
        overruled_at=format_optional_time(override.overruled_at_us or None),
    )


def _check_replacement(override: Override, seen_us: int | None, in_force: list[Override]) -> None:
    """Refuse to replace an override that its author has not seen. A repeated request finds itself in force."""
    for other in in_force:
        is_same_target = (other.kind, other.sensor_index) == (override.kind, override.sensor_index)
        if is_same_target and other.created_at_us not in (seen_us, override.created_at_us):
            raise InvalidInputError(
                f"{other.author} entered a newer override at {format_time(other.created_at_us)} "
                f"({other.position or 'suppressed'}: {other.reason}), so nothing was changed"
            )


@routes.add("GET", "/v1/overrides")
async def list_overrides(call: Call) -> list[OverrideInfo]:
    """List the overrides that are in force, oldest first."""
    model = await call.services.find_model()
    overrides = await model.telemetry.list_overrides(call.services.context.clock.get_time_us())
    return [_describe_override(model.system, override) for override in overrides]


@routes.add("POST", "/v1/overrides", role="operator", rate_limit=WRITE, max_body_bytes=8192, is_audited=True)
async def create_override(call: Call, body: OverrideRequest) -> OverrideInfo:
    """Log a crew's report of a breaker position, suppress a sensor, or withdraw either.

    The caller is the author. The response means that the override is synced on two nodes. It replaces any earlier
    override of the same kind and sensor.
    """
    services, model = call.services, await call.services.find_model()
    now_us = services.context.clock.get_time_us()
    created_at_us = now_us if body.created_at is None else parse_time(body.created_at, "created_at")
    if not now_us - MAX_REQUEST_AGE_US <= created_at_us <= now_us + MAX_REQUEST_LEAD_US:
        raise InvalidInputError(
            f"created_at={format_time(created_at_us)} is invalid; expected at most {MAX_REQUEST_AGE_US // 10**6} s "
            f"before the cluster time {format_time(now_us)}"
        )
    override = Override(
        kind=body.kind,
        sensor_index=model.elements.sensors.find_row(body.sensor_id),
        author=call.principal.name,
        reason=body.reason,
        created_at_us=created_at_us,
        expires_at_us=created_at_us + round(body.duration_s * 1e6),
        position=body.position,
    )
    if body.replaces is not msgspec.UNSET:
        seen_us = None if body.replaces is None else parse_time(body.replaces, "replaces")
        _check_replacement(override, seen_us, await model.telemetry.list_overrides(now_us + MAX_REQUEST_LEAD_US))
    await model.telemetry.append_override(override)
    return _describe_override(model.system, override)
