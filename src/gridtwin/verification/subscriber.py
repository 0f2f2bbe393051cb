"""A subscribed client that records what it receives and shows."""

import asyncio
import contextlib
from collections.abc import AsyncIterable, Callable, Iterable

import numpy as np
import xxhash

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.client.operator import OperatorClient
from gridtwin.client.operator_update import Update
from gridtwin.errors import GridtwinError
from gridtwin.model.state import BUS_COLUMNS, Label, Reason
from gridtwin.model.times import get_system_time_us
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.simulation import Simulation, StepKind
from gridtwin.verification.clock import sleep_until
from gridtwin.verification.records import (
    DISPLAY_DTYPE,
    SHOWN_STEP_DTYPE,
    UPDATE_DTYPE,
    WRONG_BREAKER_DTYPE,
    SubscriberRecord,
)

STEP_SHARE = 0.8
"""A load step has shown when the value has moved by this share of it."""
DISPLAY_INTERVAL_S = 0.1
MAX_OVERRUN_US = 5_000_000
"""How long after the end of the run a client waits for steps that have not shown."""
REREAD_COUNT = 3
P_INJECTION_COLUMN = BUS_COLUMNS.index("p_injection_mw")


def get_client_areas(scenario: Scenario, area_count: int, client_index: int) -> IndexArray:
    """The whole-grid clients come first. The others follow runs of adjacent areas, spread evenly over the grid."""
    clients = scenario.clients
    if client_index < clients.whole_grid_count or clients.areas_per_client >= area_count:
        return np.arange(area_count, dtype=np.int32)
    first_area = (client_index - clients.whole_grid_count) * area_count // clients.area_client_count
    return np.sort((first_area + np.arange(clients.areas_per_client, dtype=np.int32)) % area_count)


def compute_area_digests(update: Update, areas: Iterable[int]) -> RecordArray:
    compute_hash = xxhash.xxh3_64_intdigest
    digests = [compute_hash(update.deltas[area], compute_hash(update.keyframes[area].data)) for area in areas]
    return np.array(digests, np.uint64).astype(np.uint32)


class StepTimer:
    """Notes when each step of `areas` is first decoded."""

    def __init__(self, simulation: Simulation, areas: IndexArray) -> None:
        self.shown_steps: list[tuple[int, int, int]] = []
        self.first_displays: dict[int, str] = {}
        self._partition = simulation.system.partition
        self._steps = simulation.get_steps()
        self._future: list[int] = np.flatnonzero(np.isin(self._steps["area"], areas))[::-1].tolist()
        self._pending: list[int] = []

    @property
    def is_finished(self) -> bool:
        return not self._future and not self._pending

    def observe(self, update: Update) -> None:
        while self._future and self._steps[self._future[-1]]["event_time_us"] <= update.as_of_us:
            self._pending.append(self._future.pop())
        candidates, self._pending = self._pending, []
        for step_index in candidates:
            step = self._steps[step_index]
            if update.as_of_us >= step["hold_until_us"]:
                continue
            cell, share = self._read_progress(update, step)
            if share >= STEP_SHARE:
                self.shown_steps.append((step_index, get_system_time_us(), update.as_of_us))
                continue
            self._pending.append(step_index)
            if step_index not in self.first_displays:
                display = f"{Label(cell['label']).name} ({Reason(cell['reason']).name})".lower()
                self.first_displays[step_index] = display if np.isnan(share) else f"{display} at {share:.0%}"

    def _read_progress(self, update: Update, step: np.void) -> tuple[np.void, float]:
        """Return the watched value's record, and the share of the step by which it has moved; NaN if it is unknown."""
        area = int(step["area"])
        state = update.get_state(area)
        if step["kind"] == StepKind.BREAKER:
            breaker = state.breakers[step["element_index"] - self._partition.breaker_start[area]]
            return breaker, np.nan if breaker["label"] == Label.UNKNOWN else float(breaker["position"] == step["after"])
        cell = state.buses[step["element_index"] - self._partition.bus_start[area], P_INJECTION_COLUMN]
        return cell, float((cell["value"] - step["before"]) / (step["after"] - step["before"]))


class BreakerWatch:
    """Compares the positions that a client shows as known and current with the true ones.

    It examines an area from a true change, or from `add_suspects`, until the area shows nothing wrong.
    """

    def __init__(self, simulation: Simulation, areas: IndexArray) -> None:
        self.true_positions = simulation.get_truth(simulation.start_time_us).breaker_positions.copy()
        self._breaker_start = simulation.system.partition.breaker_start
        changes = simulation.get_breaker_changes()
        change_areas = np.searchsorted(self._breaker_start, changes["breaker_index"], side="right") - 1
        is_subscribed = np.isin(change_areas, areas)
        self._future = list(zip(changes[is_subscribed].tolist(), change_areas[is_subscribed].tolist(), strict=True))
        self._future.reverse()
        self._suspects: set[int] = set()
        self._open_periods: dict[int, tuple[int, int]] = {}
        self._closed_periods: list[tuple[int, int, int]] = []

    def add_suspects(self, areas: Iterable[int]) -> None:
        self._suspects.update(areas)

    def observe(self, update: Update, now_us: int) -> None:
        changed_at_us = {}
        while self._future and self._future[-1][0][0] <= now_us:
            (time_us, breaker, position), area = self._future.pop()
            self.true_positions[breaker], changed_at_us[breaker] = position, time_us
            self._suspects.add(area)
            if breaker in self._open_periods:  # The change has made the shown position right.
                self._closed_periods.append((breaker, *self._open_periods.pop(breaker)))
        previous_periods, self._open_periods = self._open_periods, {}
        for area in list(self._suspects):
            first, breakers = self._breaker_start[area], update.get_current_breakers(area)
            is_wrong = breakers["position"] != self.true_positions[first : first + len(breakers)]
            is_wrong &= (breakers["label"] != Label.UNKNOWN) & (not update.is_stale(area))
            for breaker in (first + np.flatnonzero(is_wrong)).tolist():
                start_us, _ = previous_periods.pop(breaker, (changed_at_us.get(breaker, now_us), 0))
                self._open_periods[breaker] = (start_us, now_us)
            if not is_wrong.any():
                self._suspects.discard(area)
        self._closed_periods += [(breaker, *period) for breaker, period in previous_periods.items()]

    def get_periods(self) -> RecordArray:
        open_periods = [(breaker, *period) for breaker, period in self._open_periods.items()]
        return np.array(self._closed_periods + open_periods, WRONG_BREAKER_DTYPE)


class SubscriberRecorder:
    def __init__(self, name: str, simulation: Simulation, areas: IndexArray) -> None:
        self.breaker_watch = BreakerWatch(simulation, areas)
        self._name, self._simulation, self._areas = name, simulation, areas
        self._area_list: list[int] = areas.tolist()
        self._step_timer = StepTimer(simulation, areas)
        self._latest: Update | None = None
        self._updates: list[tuple[int, int, int]] = []
        self._digests: list[RecordArray] = []
        self._displays: list[tuple[int, int, bool]] = []

    async def record(
        self, client: OperatorClient, inspect: Callable[[Update, int], None] | None = None
    ) -> SubscriberRecord:
        """Subscribe for the whole run. `inspect` receives each recorded update with its time of receipt."""
        await sleep_until(self._simulation.start_time_us)
        is_whole_grid = len(self._areas) == self._simulation.system.partition.area_count
        async with client.subscribe(None if is_whole_grid else self._area_list) as subscription:
            receiver = asyncio.create_task(self._receive(subscription, inspect))
            try:
                while not receiver.done() and not self._is_finished():
                    await asyncio.sleep(DISPLAY_INTERVAL_S)
                    self._record_display()
            finally:
                receiver.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await receiver
        return SubscriberRecord(
            self._name,
            self._areas,
            np.array(self._updates, UPDATE_DTYPE),
            np.array(self._digests, np.uint32).reshape(-1, len(self._areas)),
            np.array(self._displays, DISPLAY_DTYPE),
            np.array(self._step_timer.shown_steps, SHOWN_STEP_DTYPE),
            self.breaker_watch.get_periods(),
            first_displays=self._step_timer.first_displays,
        )

    def _is_finished(self) -> bool:
        return get_system_time_us() > self._simulation.end_us + (0 if self._step_timer.is_finished else MAX_OVERRUN_US)

    async def _receive(
        self, subscription: AsyncIterable[Update], inspect: Callable[[Update, int], None] | None
    ) -> None:
        async for update in subscription:
            received_at_us = get_system_time_us()
            self._step_timer.observe(update)
            self._latest = update
            self._updates.append((update.version, update.as_of_us, received_at_us))
            self._digests.append(compute_area_digests(update, self._area_list))
            if inspect is not None:
                inspect(update, received_at_us)
            self._observe_breakers(get_system_time_us())

    def _record_display(self) -> None:
        now_us = get_system_time_us()
        self._displays.append((now_us, len(self._updates) - 1, self._latest is None or self._latest.is_stale()))
        self._observe_breakers(now_us)

    def _observe_breakers(self, now_us: int) -> None:
        if self._latest is not None and now_us <= self._simulation.end_us:
            self.breaker_watch.observe(self._latest, now_us)


async def reread_versions(
    client: OperatorClient, record: SubscriberRecord, generator: np.random.Generator, start_us: int = 0
) -> None:
    """Request a few of the versions since `start_us` again, and store their digests in `record`."""
    areas = record.areas.tolist()
    for update_index in generator.permutation(np.flatnonzero(record.updates["as_of_us"] >= start_us))[
        :REREAD_COUNT
    ].tolist():
        try:
            update = await client.get_update(areas, version=int(record.updates["version"][update_index]))
            record.reread_digests[update_index] = compute_area_digests(update, areas)
        except GridtwinError:
            record.reread_digests[update_index] = np.zeros(0, np.uint32)
