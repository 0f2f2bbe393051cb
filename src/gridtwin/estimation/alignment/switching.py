"""Turns the latest reported change of each branch end into the sequence of operations that readings may precede."""

from itertools import chain
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.alignment import parameters
from gridtwin.estimation.alignment.events import Operation
from gridtwin.estimation.alignment.sensitivities import Surroundings
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.measurements.readings import SIGNIFICANT_SIGMAS
from gridtwin.estimation.network.layout import OPEN, UNREPORTED
from gridtwin.estimation.parameters import EVENT_SPREAD_US, MAX_CONFIRMATION_DELAY_US, STEP_MEMORY_US
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US

SIMULTANEOUS_US = EVENT_SPREAD_US + parameters.CLOCK_TOLERANCE_US


class EndChange(NamedTuple):
    time_us: int
    side: int
    is_closing: bool
    size: float
    """The flow that it has interrupted or started, as far as that is known."""


class Transition(NamedTuple):
    """One operation of a branch, at one end or both."""

    time_us: int
    is_closing: bool
    before: tuple[bool, ...]
    """Whether each end was closed."""
    after: tuple[bool, ...]

    @property
    def switches_flow(self) -> bool:
        """Otherwise it switches only the charging."""
        return all(self.before) or all(self.after)


class BranchChange(NamedTuple):
    """The readings between `since_us` and `time_us` differ from later ones by a flow of about `size` in the branch."""

    time_us: int
    since_us: int
    """0 if it concerns all earlier readings."""
    branch: int
    size: float
    earliest_us: int = 0
    """A reading has shown the previous position until then."""


def _list_transitions(changes: list[EndChange], ends: RecordArray) -> list[Transition]:
    """Return the operations of a branch, the latest first. The first opening and the last closing date each."""
    transitions, is_closed = list[Transition](), (ends["report"] != OPEN).tolist()
    for change in sorted(changes, reverse=True):
        after = tuple(is_closed)
        is_closed[change.side] = not change.is_closing
        transition = Transition(change.time_us, change.is_closing, tuple(is_closed), after)
        later = transitions[-1] if transitions else None
        if later and later.is_closing == change.is_closing and later.time_us - change.time_us <= EVENT_SPREAD_US:
            time_us = later.time_us if change.is_closing else change.time_us
            transitions[-1] = transition._replace(time_us=time_us, after=later.after)
        else:
            transitions.append(transition)
    return transitions


def _list_branch_changes(
    branch: int, transitions: list[Transition], size: float, charging: float
) -> list[BranchChange]:
    """A reading from before an operation describes the grid again once that is reverted.

    `transitions` are paired from the latest backwards, so that only readings of another position are advanced.
    """
    results, pending, reverted_us = [], list(transitions), 0
    while pending:
        later = pending.pop(0)
        if later.switches_flow:
            earlier = next((item for item in pending if item.switches_flow), None)
            results.append(BranchChange(later.time_us, earlier.time_us if earlier else 0, branch, size))
            if earlier is not None:
                pending.remove(earlier)
                reverted_us = earlier.time_us
                if earlier.before != later.after:
                    results.append(BranchChange(earlier.time_us, 0, branch, charging))
        elif pending and (pending[0].before, pending[0].after) == (later.after, later.before):
            results.append(BranchChange(later.time_us, pending.pop(0).time_us, branch, charging))
        else:
            results.append(BranchChange(later.time_us, reverted_us * (reverted_us < later.time_us), branch, charging))
    return [item for item in results if item.size > 0]


def _find_earliest_time(transition: Transition, flows: RecordArray, as_of_us: int) -> int:
    """Return a time after each of the P readings `flows` that shows the position before `transition`."""
    is_loaded = flows["value"] ** 2 > SIGNIFICANT_SIGMAS**2 * flows["variance"]
    is_earlier = np.isfinite(flows["variance"]) & (is_loaded != transition.is_closing)
    times_us = np.int64(as_of_us + parameters.CLOCK_TOLERANCE_US + 1) - flows["age_us"]
    return int(times_us[is_earlier & (times_us <= transition.time_us)].max(initial=0))


def _are_simultaneous(first: BranchChange, second: BranchChange) -> bool:
    return max(abs(first.time_us - second.time_us), abs(first.since_us - second.since_us)) < SIMULTANEOUS_US


def _split_interrupted_pairs(changes: list[BranchChange], setting_times_us: list[int]) -> list[BranchChange]:
    """An operation has the opposite effect of the one that it reverts only if nothing else has changed meanwhile."""
    results = []
    for change in changes:
        others = (item for item in changes if item.branch != change.branch and not _are_simultaneous(item, change))
        times_us = chain(setting_times_us, (time_us for item in others for time_us in (item.time_us, item.since_us)))
        start_us, end_us = change.since_us - SIMULTANEOUS_US, change.time_us + SIMULTANEOUS_US
        if change.since_us and any(start_us < time_us < end_us for time_us in times_us):
            results += [BranchChange(change.since_us, 0, change.branch, change.size), change._replace(since_us=0)]
        else:
            results.append(change)
    return results


def _group_changes(changes: list[BranchChange]) -> list[Operation]:
    """Return `changes` in groups that may have been simultaneous, in the order of their times."""
    operations, remaining = [], sorted(changes)
    while remaining:
        first, members, others = remaining[0], dict[int, BranchChange](), []
        for change in remaining:
            if _are_simultaneous(first, change) and change.branch not in members:
                members[change.branch] = change
            else:
                others.append(change)
        branches, remaining = tuple(sorted(members)), others
        since_us = min(item.since_us for item in members.values())
        sizes = np.array([members[branch].size for branch in branches])
        since_us = since_us and since_us - parameters.CLOCK_TOLERANCE_US
        earliest_us = min(max(item.earliest_us for item in members.values()), first.time_us)
        operations.append(Operation(branches, sizes, first.time_us, since_us, earliest_us))
    return operations


class SwitchingLog:
    """The changes of a region's branch ends. Evidence shows only the latest one of each."""

    def __init__(self) -> None:
        self._changes: dict[int, list[EndChange]] = {}

    def update_operations(
        self, network: Surroundings, evidence: Evidence, as_of_us: int, max_age_us: int
    ) -> list[Operation]:
        """Add the changes in `evidence`, and return the operations of the last `max_age_us`."""
        branch_ends, ends, memory_us = network.branch_ends, evidence.ends, max(max_age_us, 2 * STEP_MEMORY_US)
        log = {
            branch: kept
            for branch, changes in self._changes.items()
            if (kept := [item for item in changes if 0 <= as_of_us - item.time_us <= memory_us])
        }
        for branch, side in np.argwhere(ends["change_age_us"][branch_ends] < NO_AGE_US).tolist():
            self._add_change(log.setdefault(branch, []), ends[branch_ends[branch, side]], side, as_of_us)
        self._changes, results = log, list[BranchChange]()
        oldest_us = as_of_us - max_age_us - 2 * parameters.CLOCK_TOLERANCE_US
        for branch, changes in log.items():
            records = ends[branch_ends[branch]]
            transitions = _list_transitions(changes, records)
            # A scan without a step across a pair's first operation may span an earlier one that cancels it.
            if (recent_count := sum(item.time_us > oldest_us for item in transitions)) < 2:
                transitions = transitions[:recent_count]
            # The pattern that draws Q at both ends has a quarter of the size.
            charging = 2 * abs(records["from_shunt"][0] + records["to_shunt"][0])
            listed = _list_branch_changes(branch, transitions, max(item.size for item in changes), charging)
            if listed and transitions[0].switches_flow:
                flows = evidence.readings[2 * network.bus_count + branch_ends[branch], 0]
                listed[0] = listed[0]._replace(earliest_us=_find_earliest_time(transitions[0], flows, as_of_us))
            results += listed
        setting_times_us = (np.int64(as_of_us) - evidence.setting_changes["end_age_us"]).tolist()
        return [
            item._replace(max_delay_us=item.max_delay_us + int(network.status_periods_us[list(item.branches)].max()))
            for item in _group_changes(_split_interrupted_pairs(results, setting_times_us))
        ]

    def list_report_windows(self, network: Surroundings) -> list[tuple[list[int], tuple[int, int]]]:
        """Return the nodes of each logged change's branch, and the times between which the change has happened."""
        return [
            (
                network.end_node[branch].tolist(),
                (
                    item.time_us - SIMULTANEOUS_US - int(network.status_periods_us[branch]),
                    item.time_us + parameters.CLOCK_TOLERANCE_US,
                ),
            )
            for branch, changes in self._changes.items()
            for item in changes
        ]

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
