"""Reads the states and checkpoints that an area needs when a model change gives it elements of other areas."""

import asyncio
from collections.abc import Iterable

import structlog

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.head.manifest import Manifest
from gridtwin.model.state import State, create_unknown_area_state
from gridtwin.model.system import System
from gridtwin.rollout.handovers import create_handover
from gridtwin.rollout.states import list_source_areas
from gridtwin.versions.reader import VersionReader, decode_area

RETRY_DELAY_S = 0.1

logger = structlog.get_logger()


async def read_merged_handovers(
    reader: VersionReader, base: Manifest, areas: Iterable[int], old: System | None, new: System
) -> dict[int, tuple[State, bytes]]:
    """Return the handovers of those `areas` of `new` that gain elements. Retry while the log is unavailable.

    `old` is the model of `base`, if the caller has it.
    """
    while True:
        try:
            old = old or await reader.load_model(base)
            source_areas = {area: items for area in areas if len(items := list_source_areas(area, old, new)) > 1}
            required = sorted({item for items in source_areas.values() for item in items})
            sources = {area: await _read_source(reader, base, area, old) for area in required}
        except (UnavailableError, TimeoutError):
            await asyncio.sleep(RETRY_DELAY_S)
            continue
        except GridtwinError as error:
            logger.warning("checkpoints_lost", model_hash=base.model_hash, error=str(error))
            return {}
        return {
            area: create_handover({item: sources[item] for item in items}, area, old, new)
            for area, items in source_areas.items()
        }


async def _read_source(reader: VersionReader, base: Manifest, area: int, system: System) -> tuple[State, bytes]:
    try:
        (record,) = await reader.read_areas(base, [area])
        state = decode_area(record)
        while not isinstance(record.checkpoint, bytes):
            record = next(item for item in await reader.read_part(record.checkpoint) if item.area == area)
        return state, record.checkpoint
    except UnavailableError:
        raise
    except GridtwinError as error:
        logger.warning("checkpoints_lost", areas=[area], error=str(error))
        return create_unknown_area_state(system.partition, area), b""
