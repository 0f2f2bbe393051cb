"""Operator overrides: a crew's report of a breaker position, or the suppression of a sensor.

An override is a log entry of its own, so a cut determines which overrides a frame contains.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec

from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.protocol.batch import FORMAT_VERSION
from gridtwin.protocol.gateway import PREFIX

OVERRIDE_MESSAGE_TYPE = 128
MAX_OVERRIDE_DURATION_US = 7 * 86_400_000_000
MAX_TEXT_LENGTH = 500

OverrideKind = Literal["breaker_position", "suppression"]


class Override(msgspec.Struct, frozen=True):
    """The newest override of one kind and target replaces the earlier ones, also once it has expired.

    To withdraw an override, log another with expires_at_us equal to created_at_us.
    """

    kind: OverrideKind
    sensor_index: int
    """For a breaker position, the breaker's first sensor."""
    author: str
    reason: str
    created_at_us: int
    expires_at_us: int
    position: Literal["open", "closed"] | None = None


def validate_override(system: System, override: Override) -> None:
    sensor = override.sensor_index
    if not 0 <= sensor < len(system.sensors):
        raise InvalidInputError(f"sensor_index={sensor} is invalid; expected 0 to {len(system.sensors) - 1}")
    for name, text in (("author", override.author), ("reason", override.reason)):
        if not text.strip() or len(text) > MAX_TEXT_LENGTH:
            raise InvalidInputError(f"{name} has {len(text.strip())} characters; expected 1 to {MAX_TEXT_LENGTH}")
    duration_us = override.expires_at_us - override.created_at_us
    if not 0 <= duration_us <= MAX_OVERRIDE_DURATION_US:
        raise InvalidInputError(
            f"the override's duration is {duration_us / 1e6:g} s; expected 0 to {MAX_OVERRIDE_DURATION_US // 10**6} s"
        )
    if override.kind == "suppression":
        if override.position is not None:
            raise InvalidInputError(f"position={override.position!r} is invalid for a suppression; expected none")
        return
    if (
        system.sensors.kind[sensor] != SensorKind.BREAKER
        or system.breakers.sensor_index[system.sensor_target_index[sensor]] != sensor
    ):
        raise InvalidInputError(f"sensor_id={system.sensors.id[sensor].decode()!r} is not the ID of a breaker")
    if override.position is None and duration_us:
        raise InvalidInputError("position is missing; expected 'open' or 'closed'")


def encode_override(override: Override) -> bytes:
    content = msgspec.json.encode(override)
    return PREFIX.pack(PREFIX.size + len(content), OVERRIDE_MESSAGE_TYPE, FORMAT_VERSION) + content


def is_override(payload: bytes) -> bool:
    return len(payload) > 4 and payload[4] == OVERRIDE_MESSAGE_TYPE


def decode_override(payload: bytes) -> Override:
    return msgspec.json.decode(payload[PREFIX.size :], type=Override)


def select_active_overrides(overrides: Iterable[Override], as_of_us: int) -> list[Override]:
    """Return the overrides that are in force at `as_of_us`, whatever the order of `overrides`."""
    known = (override for override in overrides if override.created_at_us <= as_of_us)
    ordered = sorted(known, key=lambda override: (override.created_at_us, msgspec.json.encode(override)))
    newest = {(override.kind, override.sensor_index): override for override in ordered}
    return [override for override in newest.values() if as_of_us < override.expires_at_us]
