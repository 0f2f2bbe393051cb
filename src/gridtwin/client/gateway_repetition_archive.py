"""A compact record of a gateway's older repetitions, which a report that is hours late must still retract.

Positions are repeated together, so one list of times serves all. A time in a run at which that position was not
repeated only causes a needless retraction, of a value that was false then.
"""

import array
import bisect
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

MAX_TIME_COUNT = 4096
"""At the usual interval, these are the repetitions of 10 hours."""
MAX_RUN_COUNT = 16
"""Of one position."""


class Run(NamedTuple):
    """The repetitions of one report."""

    value: float
    reported_us: int
    first_us: int
    last_us: int


class SavedArchive(msgspec.Struct, frozen=True):
    times_us: list[int] = []
    runs: dict[int, list[Run]] = {}
    """By wire index."""


class RepetitionArchive:
    def __init__(self, saved: SavedArchive | None = None) -> None:
        self._times_us = array.array("q", saved.times_us if saved else ())
        self._runs = saved.runs if saved else {}
        self._has_changed = False

    def add_repetition(self, wire_index: int, value: float, reported_us: int, time_us: int) -> None:
        times_us, runs, self._has_changed = self._times_us, self._runs.setdefault(wire_index, []), True
        if (index := bisect.bisect_left(times_us, time_us)) == len(times_us) or times_us[index] != time_us:
            times_us.insert(index, time_us)
            del times_us[:-MAX_TIME_COUNT]
        if runs and runs[-1][:2] == (value, reported_us) and runs[-1].last_us <= time_us:
            runs[-1] = Run(value, reported_us, runs[-1].first_us, time_us)
        else:
            runs.append(Run(value, reported_us, time_us, time_us))
            del runs[:-MAX_RUN_COUNT]

    def take_repetitions(self, wire_index: int, from_us: int, is_newest: bool) -> Iterator[tuple[float, int, int]]:
        """Remove those that a report at `from_us` can make false, and yield their value, report time and time."""
        runs, times_us = self._runs.get(wire_index, []), self._times_us
        for run in [run for run in runs if from_us <= run.last_us and (is_newest or from_us >= run.reported_us)]:
            index, self._has_changed = runs.index(run), True
            runs[index : index + 1] = [run._replace(last_us=from_us - 1)] if run.first_us < from_us else []
            start, end = bisect.bisect_left(times_us, max(from_us, run.first_us)), bisect.bisect(times_us, run.last_us)
            yield from ((run.value, run.reported_us, time_us) for time_us in times_us[start:end])

    def take_changes(self) -> SavedArchive | None:
        """Return a copy if it has changed since the last call."""
        has_changed, self._has_changed = self._has_changed, False
        if not has_changed:
            return None
        return SavedArchive(self._times_us.tolist(), {index: list(runs) for index, runs in self._runs.items()})
