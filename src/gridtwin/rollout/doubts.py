"""Finds the contradicted breakers whose doubt a model change would discard, since they lose their status sensors."""

from collections.abc import Callable

import numpy as np

from gridtwin.arrays import Int64Array
from gridtwin.errors import UnavailableError
from gridtwin.estimation.checkpoints import read_status_doubts
from gridtwin.log.blobs import BlobStore
from gridtwin.log.client import ShardClient
from gridtwin.model.catalog import get_branch_keys, list_element_keys
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Reason, State
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows
from gridtwin.runtime.context import NodeContext
from gridtwin.versions.reader import VersionReader, decode_area


def find_lost_breakers(old: System, new: System) -> Int64Array:
    """Return the rows of the breakers that `new` lacks, although it has their branch or one of their sensor IDs."""
    is_remaining = np.isin(get_branch_keys(old)[old.breakers.branch_index], get_branch_keys(new))
    is_lost = ~np.isin(list_element_keys(old, "breaker"), list_element_keys(new, "breaker"))
    if (is_lost & ~is_remaining).any():
        rows = np.flatnonzero(old.sensors.kind == SensorKind.BREAKER)
        rows = rows[is_lost[old.sensor_target_index[rows]]]
        is_remaining[old.sensor_target_index[rows[np.isin(old.sensors.id[rows], new.sensors.id)]]] = True
    return np.flatnonzero(is_lost & is_remaining)


def describe_ended_doubts(
    lost_rows: Int64Array, area: int, state: State, checkpoint: bytes, old: System, new: System
) -> list[str]:
    """Return a line for each of `lost_rows` in `area` that is doubted, unless `new` gives it the other position."""
    first, end = old.partition.breaker_start[area : area + 2]
    rows, doubts = lost_rows[(first <= lost_rows) & (lost_rows < end)], read_status_doubts(checkpoint)
    breakers, lines = state.breakers[rows - first], []
    # A doubt outlasts its report's evidence, so only the checkpoint has that of a silent or suppressed sensor.
    doubt_rows, is_latched = find_rows(doubts["key"], list_element_keys(old, "breaker", rows))
    positions = breakers["last_report_position"].copy()
    positions[is_latched] = doubts["position"][doubt_rows[is_latched]]
    is_doubted = is_latched | (breakers["reason"] == Reason.CONTRADICTED)
    for row, position in zip(rows[is_doubted].tolist(), positions[is_doubted].tolist(), strict=True):
        branch, side = old.breakers.branch_index[row], old.breakers.side[row]
        is_closed = (new.grid.branches.is_from_closed, new.grid.branches.is_to_closed)[side]
        new_positions = is_closed[get_branch_keys(new) == get_branch_keys(old)[branch]].tolist()
        if new_positions != [position == Position.OPEN]:
            is_own = (old.sensors.kind == SensorKind.BREAKER) & (old.sensor_target_index == row)
            sensor_ids = b", ".join(old.sensors.id[is_own].tolist()).decode()
            report = "open" if position == Position.OPEN else "closed"
            lines.append(
                f"  {sensor_ids} (branch {old.grid.branches.id[branch]}): its report {report!r} is contradicted"
            )
    return lines


class DoubtGuard:
    def __init__(
        self, context: NodeContext, previous: System, system: System, review_ended: Callable[[list[str]], None]
    ) -> None:
        """`review_ended` gets a line for each doubt that the change to `system` would end, once, and may raise."""
        self._context, self._previous, self._system, self._review_ended = context, previous, system, review_ended
        self._reader = VersionReader(context, BlobStore(ShardClient(context)))
        self._lost_rows = find_lost_breakers(previous, system)
        self._reviewed_lines: set[str] = set()

    async def review_doubts(self) -> None:
        """Review those of the newest version."""
        if not len(self._lost_rows):
            return
        head, previous, lines = await self._context.models.read_current_head(), self._previous, []
        if head is None or head.model_hash != previous.content_hash:
            return  # A model has been activated, which the rollout notices.
        areas = np.unique(np.searchsorted(previous.partition.breaker_start, self._lost_rows, side="right") - 1)
        for record in await self._reader.read_areas(head, areas.tolist()):
            if not isinstance(record.checkpoint, bytes):
                raise UnavailableError(f"the doubts of area={record.area} are unknown until a worker has read them")
            lines += describe_ended_doubts(
                self._lost_rows, record.area, decode_area(record), record.checkpoint, previous, self._system
            )
        if added := [line for line in lines if line not in self._reviewed_lines]:
            self._review_ended(added)
        self._reviewed_lines.update(lines)
