"""Turns the latest reported change of each branch end into the sequence of operations that readings may precede."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.estimation.alignment import parameters
from gridtwin.estimation.alignment.events import Operation
from gridtwin.estimation.network.layout import OPEN, UNREPORTED
from gridtwin.estimation.parameters import EVENT_SPREAD_US, MAX_CONFIRMATION_DELAY_US
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US


class EndChange(NamedTuple):
    time_us: int
    side: int
    is_closing: bool
    size: float
    """The flow that it has interrupted or started, as far as that is known."""


class BranchChange(NamedTuple):
    time_us: int
    since_us: int
    """The time of the change that this one reverts; 0 without one."""
    branch: int
    size: float


def _list_branch_changes(branch: int, changes: list[EndChange], ends: RecordArray) -> list[BranchChange]:
    """The first opening and the last closing of the two `ends` switch the flow; other changes only the charging.

    A reading from before a change describes the grid again once that is reverted. Changes are paired from the latest
    backwards, so that only the readings of another position than the present one are advanced.
    """
    is_closed = (ends["report"] != OPEN).tolist()
    layers: dict[int, list[EndChange]] = {-1: [], 0: [], 1: []}  # The flow, and the charging from each side.
    for change in sorted(changes, reverse=True):
        is_closed[change.side] = not change.is_closing
        layers[-1 if is_closed[1 - change.side] else change.side].append(change)
    # The two reports of one operation may be up to EVENT_SPREAD_US apart.
    switchings = [(item.time_us, item.is_closing) for item in layers[-1]]
    flow_size = max((item.size for item in changes), default=0.0)
    charging = 2 * abs(ends["from_shunt"][0] + ends["to_shunt"][0])
    results = []
    for side, layer in layers.items():
        pending = [
            item
            for item in layer
            if side < 0
            or not any(
                abs(time_us - item.time_us) <= EVENT_SPREAD_US and is_closing == item.is_closing
                for time_us, is_closing in switchings
            )
        ]
        while pending:
            change = pending.pop(0)
            since_us = pending.pop(0).time_us if pending and pending[0].is_closing != change.is_closing else 0
            size = flow_size if side < 0 else min(flow_size, charging)
            results.append(BranchChange(change.time_us, since_us, branch, size))
    return results


def _group_changes(changes: list[BranchChange]) -> list[Operation]:
    """Return `changes` in groups that may have been simultaneous, in the order of their times."""
    operations, remaining = [], sorted(changes)
    tolerance_us = EVENT_SPREAD_US + parameters.CLOCK_TOLERANCE_US
    while remaining:
        first, members, others = remaining[0], dict[int, BranchChange](), []
        for change in remaining:
            is_member = max(change.time_us - first.time_us, abs(change.since_us - first.since_us)) < tolerance_us
            if is_member and change.branch not in members:
                members[change.branch] = change
            else:
                others.append(change)
        branches, remaining = tuple(sorted(members)), others
        since_us = min(item.since_us for item in members.values())
        sizes = np.array([members[branch].size for branch in branches])
        operations.append(
            Operation(branches, sizes, first.time_us, since_us and since_us - parameters.CLOCK_TOLERANCE_US)
        )
    return operations


class SwitchingLog:
    """The changes of a region's branch ends. Evidence shows only the latest one of each."""

    def __init__(self) -> None:
        self._changes: dict[int, list[EndChange]] = {}

    def update_operations(
        self, branch_ends: Int64Array, ends: RecordArray, as_of_us: int, max_age_us: int
    ) -> list[Operation]:
        """Add the changes in `ends`, forget the earlier ones beyond `max_age_us`, and return all as operations."""
        log = {
            branch: kept
            for branch, changes in self._changes.items()
            if (kept := [item for item in changes if 0 <= as_of_us - item.time_us < max_age_us])
        }
        for branch, side in np.argwhere(ends["change_age_us"][branch_ends] < NO_AGE_US).tolist():
            self._add_change(log.setdefault(branch, []), ends[branch_ends[branch, side]], side, as_of_us)
        self._changes = log
        return _group_changes(
            [item for branch in log for item in _list_branch_changes(branch, log[branch], ends[branch_ends[branch]])]
        )

    @staticmethod
    def _add_change(changes: list[EndChange], end: RecordArray, side: int, as_of_us: int) -> None:
        age_us, previous = int(end["change_age_us"]), max((item for item in changes if item.side == side), default=None)
        change = EndChange(as_of_us - age_us, side, bool(end["report"] != OPEN), float(end["switched_flow"]))
        if previous is not None and change.time_us <= previous.time_us:
            return
        if previous is not None and end["report"] == UNREPORTED:
            change = change._replace(is_closing=not previous.is_closing)
        elif previous is not None and change.is_closing == previous.is_closing:
            # When the report of a change leaves the frames, that of a redundant sensor takes its place.
            is_repeated = change.time_us - previous.time_us < 2 * EVENT_SPREAD_US
            if is_repeated and age_us > MAX_READING_AGE_US - 2 * EVENT_SPREAD_US:
                return
            # The opposite change lasted too briefly for a search to see it.
            time_us = max(previous.time_us + 1, change.time_us - MAX_CONFIRMATION_DELAY_US)
            changes.append(change._replace(time_us=time_us, is_closing=not change.is_closing))
        changes.append(change)
