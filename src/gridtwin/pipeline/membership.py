"""Decides which workers take part in attempts, and which areas each gets. No I/O; time is an argument."""

import functools
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

from gridtwin.versions.messages import HEARTBEAT_INTERVAL_S

MAX_HEARTBEATS_PER_S = 800
"""From all workers to one sequencer. Each costs a one-core machine about 0.3 ms, with its reply."""
SUSPICION_TIMEOUT_S = 0.3
"""A worker or sequencer that has been silent for this long is replaced. It grows with the heartbeat interval."""
SUSPICION_MARGIN_S = 0.1
"""The timeout is shorter while every recent heartbeat has come earlier than that by this margin."""
SILENCE_MEMORY_S = 10.0
PROBATION_S = 1.0
"""A worker must have been live for this long before it gets areas, so that a flapping one gets none."""
MIN_QUARANTINE_S = 2.0
MAX_QUARANTINE_S = 60.0


def get_heartbeat_interval_s(worker_count: int) -> float:
    return max(HEARTBEAT_INTERVAL_S, worker_count / MAX_HEARTBEATS_PER_S)


@dataclass
class _Worker:
    heard_at_s: float = -1e9
    live_since_s: float = 0.0
    waiting_for: str | None = None
    quarantined_at_s: float = -1e9
    quarantine_s: float = 0.0
    needs_link_check: bool = False
    step_count: int = 0
    is_busy: bool = False


class WorkerMonitor:
    def __init__(self, names: Sequence[str]) -> None:
        self._workers: dict[str, _Worker] = {}
        self.max_timeout_s = self.suspicion_timeout_s = 0.0
        self._longest_silences_s: list[float] = []
        """Of the previous and the present period of SILENCE_MEMORY_S."""
        self.set_names(names)
        self._period_end_s = 0.0
        self._suspicion_counts: Counter[str] = Counter()
        """How often each worker has been at an end of a lost message since the last commit."""

    def set_names(self, names: Sequence[str]) -> None:
        """A worker that is no longer among them is not selected, but can finish its attempts."""
        self._names = list(names)
        self._workers |= {name: _Worker() for name in names if name not in self._workers}
        timeout_s = SUSPICION_TIMEOUT_S + 4 * (get_heartbeat_interval_s(len(names)) - HEARTBEAT_INTERVAL_S)
        if timeout_s != self.max_timeout_s:
            self.max_timeout_s = self.suspicion_timeout_s = timeout_s
            self._longest_silences_s = [timeout_s, timeout_s]

    def are_listed(self, names: Collection[str]) -> bool:
        return set(names).issubset(self._names)

    def record_silence(self, silence_s: float, now_s: float) -> None:
        """Adapt `suspicion_timeout_s` to the time between two heartbeats of one node, unless that was a failure."""
        if silence_s >= self.max_timeout_s:
            return
        if now_s >= self._period_end_s:
            self._longest_silences_s, self._period_end_s = [self._longest_silences_s[1], 0.0], now_s + SILENCE_MEMORY_S
        self._longest_silences_s[1] = max(self._longest_silences_s[1], silence_s)
        self.suspicion_timeout_s = min(max(self._longest_silences_s) + SUSPICION_MARGIN_S, self.max_timeout_s)

    def record_heartbeat(self, name: str, waiting_for: str | None, now_s: float) -> None:
        worker = self._workers[name]
        if not self.is_live(name, now_s):
            worker.live_since_s = now_s
            worker.needs_link_check = worker.heard_at_s >= 0
        self.record_silence(now_s - worker.heard_at_s, now_s)
        worker.heard_at_s, worker.waiting_for = now_s, waiting_for

    def record_activity(self, name: str, step_count: int, is_busy: bool, members: Collection[str]) -> bool:
        """Return whether the attempts of `members` are merely slow: `name` has advanced, or most of them are busy.

        A failed worker or a lost message soon leaves most workers waiting, and none advancing.
        """
        worker = self._workers[name]
        has_advanced, worker.step_count, worker.is_busy = step_count != worker.step_count, step_count, is_busy
        if name not in members:
            return False
        return has_advanced or (is_busy and 2 * sum(self._workers[item].is_busy for item in members) > len(members))

    def is_live(self, name: str, now_s: float) -> bool:
        return now_s - self._workers[name].heard_at_s < self.suspicion_timeout_s

    def quarantine(self, name: str, now_s: float) -> None:
        """Exclude a worker that failed an attempt, for twice as long as last time if that was recent."""
        worker = self._workers[name]
        is_repeated = now_s - worker.quarantined_at_s < worker.quarantine_s + MAX_QUARANTINE_S
        worker.quarantine_s = min(2 * worker.quarantine_s, MAX_QUARANTINE_S) if is_repeated else MIN_QUARANTINE_S
        worker.quarantined_at_s = now_s
        worker.needs_link_check = True

    def plan_link_checks(self, now_s: float) -> tuple[list[str], list[str]]:
        """Return the live workers whose links are in doubt, and the other live workers, which they must reach."""
        live = [name for name in self._names if self.is_live(name, now_s)]
        unchecked = [name for name in live if self._workers[name].needs_link_check]
        return unchecked, [name for name in live if name not in unchecked]

    def confirm_links(self, name: str, checked_at_s: float) -> None:
        """Note a successful check that started at `checked_at_s`; it does not count if the worker has failed since."""
        worker = self._workers[name]
        worker.needs_link_check &= max(worker.live_since_s, worker.quarantined_at_s) > checked_at_s

    def select_workers(self, now_s: float) -> list[str]:
        """Return the workers that should have areas, in configuration order."""
        live = {name: self._workers[name] for name in self._names if self.is_live(name, now_s)}
        quarantined = [name for name, worker in live.items() if now_s - worker.quarantined_at_s < worker.quarantine_s]
        quarantined.sort(key=lambda name: -live[name].quarantined_at_s)
        # If many workers fail, the cause is not theirs, and excluding them would only overload the rest.
        limit = min(len(live) - 1, max(1, len(live) // 4))
        excluded = set(quarantined[:limit])
        # Those that fail again whenever they are used, as all workers of one failure domain can, count separately.
        repeated = {name for name in quarantined if live[name].quarantine_s > MIN_QUARANTINE_S}
        widened = repeated | set([name for name in quarantined if name not in repeated][:limit])
        excluded = widened if 2 * len(widened) <= len(live) else excluded
        trusted = [name for name in live if name not in excluded]
        established = [
            name
            for name in trusted
            if now_s - live[name].live_since_s >= PROBATION_S and not live[name].needs_link_check
        ]
        return established if 2 * len(established) > len(trusted) else trusted

    def find_stalled_worker(self, unfinished: Collection[str]) -> str:
        """Return the worker to blame for a late attempt: the end of a chain of waits, not the workers on it.

        A chain that ends at a finished worker, or in a cycle, means a lost message. Of its sender and its receiver,
        the one that was involved in the previous failures is blamed, or else the one that more workers wait for.
        """
        name = min(unfinished)
        visited = {name}
        while (awaited := self._workers[name].waiting_for) in unfinished and awaited not in visited:
            assert awaited is not None
            name = awaited
            visited.add(name)
        if awaited not in self._workers:
            return name
        assert awaited is not None
        waiter_counts = Counter(self._workers[other].waiting_for for other in unfinished)
        self._suspicion_counts.update((name, awaited))
        return max((name, awaited), key=lambda end: (self._suspicion_counts[end], waiter_counts[end]))

    def record_finished_attempt(self) -> None:
        self._suspicion_counts.clear()


class HomeAssignment:
    """Divides the areas among the workers. An added worker counts from its first use on, so that none waits for it."""

    def __init__(self, names: Sequence[str], assign_areas: Callable[[int], list[int]]) -> None:
        """`assign_areas` returns each area's worker index for a number of workers."""
        self._listed_names, self._names = list(names), list(names)
        self._assign_areas = functools.cache(assign_areas)

    def set_names(self, names: Sequence[str]) -> None:
        self._listed_names = list(names)

    def place_areas(self, workers: Sequence[str]) -> list[int]:
        """Return, for each area, an index into `workers`."""
        self._names = [
            name for name in dict.fromkeys((*self._listed_names, *workers)) if name in workers or name in self._names
        ]
        return place_areas(self._assign_areas(len(self._names)), [self._names.index(name) for name in workers])


def place_areas(home_worker: Sequence[int], live_indices: Sequence[int]) -> list[int]:
    """Return, for each area, an index into `live_indices`.

    An area stays on its home worker where that is live. The others go to the owner of the nearest such area in
    merge-tree order, so that a failed worker's areas split between its two neighbours and no other area moves.
    """
    position = {worker: index for index, worker in enumerate(live_indices)}
    anchors = [area for area, worker in enumerate(home_worker) if worker in position]
    if not anchors:
        return [0] * len(home_worker)
    placement, cursor = [], 0
    for area in range(len(home_worker)):
        while cursor + 1 < len(anchors) and anchors[cursor + 1] - area < area - anchors[cursor]:
            cursor += 1
        placement.append(position[home_worker[anchors[cursor]]])
    return placement
