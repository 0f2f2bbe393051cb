"""The states of an area's crew reports, as a version stores them."""

from collections.abc import Collection, Iterable

import msgspec

from gridtwin.errors import DataDeletedError
from gridtwin.log.head.manifest import Manifest, PartRef, decode_record, encode_record
from gridtwin.model.catalog import list_element_keys
from gridtwin.model.sensors import Position
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.protocol.overrides import Override
from gridtwin.telemetry.crew_reports.core import ReportId, ReportState, create_loss_marker
from gridtwin.telemetry.crew_reports.watches import list_former_areas
from gridtwin.versions.reader import VersionReader


class _AreaStates(msgspec.Struct, array_like=True):
    states: list[ReportState]


def encode_states(states: Collection[ReportState]) -> bytes:
    return encode_record(_AreaStates(list(states))) if states else b""


def decode_states(data: bytes) -> list[ReportState]:
    """An area without reports has no data, like every area in a version of release 0.4.0 or earlier."""
    return decode_record(data, _AreaStates).states if data else []


async def read_states(
    reader: VersionReader, manifest: Manifest, system: System, breakers: Iterable[tuple[int, int]]
) -> dict[ReportId, ReportState]:
    """Return the states in `manifest` for `breakers`, given by their key and their area in `system`, among others.

    A state is in its breaker's area or, just after a move, still in an earlier one. Of several, the newest counts.
    """
    areas = {item for key, area in breakers for item in (area, *list_former_areas(system, key))}
    states: list[ReportState] = []
    for record in await reader.read_areas(manifest, sorted(areas)):
        try:
            while isinstance(record.checkpoint, PartRef):
                record = next(item for item in await reader.read_part(record.checkpoint) if item.area == record.area)
            states += decode_states(record.crew_reports)
        except DataDeletedError:
            states.append(create_loss_marker(manifest.as_of_us))
    return {state.id: state for state in sorted(states, key=lambda state: state.as_of_us)}


async def read_overruling_times(
    reader: VersionReader, manifest: Manifest, system: System, reports: list[Override]
) -> dict[Override, int]:
    """Return `overruled_at_us`, which may be 0, for those of `reports` that have a state in `manifest`."""
    sensors = [item.sensor_index for item in reports]
    keys = list_element_keys(system, "breaker")[system.sensor_target_index[sensors]].tolist()
    areas = get_gateway_areas(system)[system.sensors.gateway_index[sensors]].tolist()
    states = await read_states(reader, manifest, system, zip(keys, areas, strict=True))
    return {
        item: state.overruled_at_us
        for item, key in zip(reports, keys, strict=True)
        if (state := states.get((key, item.entered_at_us, Position[str(item.position).upper()])))
    }
