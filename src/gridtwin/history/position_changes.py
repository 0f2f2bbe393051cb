"""Turns the reports of status sensors into changes of breaker positions. The rules depend on no query range."""

import bisect
from collections.abc import Iterator, Sequence

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.history.claims import find_confirmed_times
from gridtwin.history.messages import POSITION_CHANGE_DTYPE, Retirement
from gridtwin.model.catalog import PointCatalog, list_element_keys
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.tables import find_rows

UNUSABLE_POSITION = int(max(Position)) + 1
"""Stands for the position of a flagged report, and of an identity whose copies differ."""
MAX_SKEW_US = 1_000_000
"""The largest difference between two sensors' times of one change, apart from their sampling."""
MAX_CONTEXT_CHANGE_COUNT = 1_000
"""Endless chatter of redundant sensors is paired from this many changes before a range, not from its beginning."""


class StatusSensors:
    """The status points, retired ones included, of the breakers of one model. Each array is indexed by sensor key."""

    def __init__(self, catalog: PointCatalog) -> None:
        keys = np.flatnonzero(catalog.get_column("kind")[catalog.point_index] == SensorKind.BREAKER)
        points, system = catalog.point_index[keys], catalog.system
        rows = catalog.sensor_index[points]
        breakers, is_retired = system.sensor_target_index[np.maximum(rows, 0)], rows < 0
        self.identity = np.arange(len(catalog), dtype=np.int32)
        """The first key with the same sensor ID and breaker. A sensor's key changes if its gateway or area does."""
        self.gateway_key = np.zeros(len(catalog), np.int32)
        self.gateway_key[keys] = catalog.get_gateway_keys(points)
        _, first_gateway_keys, gateway_rows = np.unique(catalog.gateways.id, return_index=True, return_inverse=True)
        self.first_gateway_key = first_gateway_keys[gateway_rows]
        """For each gateway key, the first one with the same gateway ID."""
        self.source = self.identity.copy()
        """The first key with the same identity and gateway ID. It does not change if the gateway moves."""
        if system.keys is not None and is_retired.any():
            retired, retired_rows = system.keys.retired, ~rows[is_retired]
            breaker_keys = 2 * retired.element_key[retired_rows] + retired.side[retired_rows]
            found, is_found = find_rows(list_element_keys(system, "breaker"), breaker_keys)
            breakers[is_retired] = np.where(is_found, found, -1)
            is_affected, first_keys = np.isin(breakers, breakers[is_retired]), dict[tuple[bytes, int], int]()
            sources = dict[tuple[bytes, int, int], int]()
            columns = keys[is_affected], catalog.get_column("id", points[is_affected]), breakers[is_affected]
            for key, sensor_id, breaker in zip(*(column.tolist() for column in columns), strict=True):
                self.identity[key] = first_keys.setdefault((sensor_id, breaker), key)
                gateway_key = int(self.first_gateway_key[self.gateway_key[key]])
                self.source[key] = sources.setdefault((sensor_id, breaker, gateway_key), key)
        self.breaker_index = np.full(len(catalog), -1, np.int32)
        """-1 for other points, and for those of a breaker that the model lacks."""
        self.breaker_index[keys] = breakers
        self.area = catalog.gateways.area[self.gateway_key]
        """The area under which the point's readings are stored."""
        self.is_on_change = np.zeros(len(catalog), np.bool_)
        self.is_on_change[keys] = catalog.get_column("is_on_change", points)

    def select_keys(self, is_breaker_selected: BoolArray) -> BoolArray:
        return np.append(is_breaker_selected, False)[self.breaker_index]


def list_changes(
    sensors: StatusSensors, runs: RecordArray, claims: RecordArray, retirements: Sequence[Retirement], start_us: int
) -> tuple[RecordArray, dict[int, int]]:
    """Return POSITION_CHANGE_DTYPE, by breaker and time. A change that redundant sensors repeat is listed once.

    Args:
        runs: Sorted by identity and first time. Only those with the same position overlap.
        claims: Merged, by `StatusSensors.first_gateway_key`.

    Returns:
        The changes and, for each breaker with redundant sensors, the time from which all changes of its sensors must
        be known to decide those from `start_us` on.
    """
    changes, identity = _list_sensor_changes(sensors, runs, claims, retirements)
    order = np.lexsort((identity, changes["event_time_us"], changes["breaker_index"]))
    changes, identity = changes[order], identity[order]
    is_listed, context_start_us = np.ones(len(changes), np.bool_), {}
    is_first_key = (sensors.breaker_index >= 0) & (sensors.identity == np.arange(len(sensors.identity)))
    breakers = np.unique(changes["breaker_index"])
    breakers = breakers[np.bincount(sensors.breaker_index[is_first_key])[breakers] > 1]
    for breaker, first, end in zip(
        breakers.tolist(), *np.searchsorted(changes["breaker_index"], [breakers, breakers + 1]), strict=True
    ):
        context_start_us[breaker] = _find_context_start(changes[first:end], start_us)
        first += np.searchsorted(changes["event_time_us"][first:end], context_start_us[breaker])
        is_listed[first:end] = list(_mark_first_reports(changes[first:end], identity[first:end]))
    return changes[is_listed & (changes["event_time_us"] >= start_us)], context_start_us


def _list_sensor_changes(
    sensors: StatusSensors, runs: RecordArray, claims: RecordArray, retirements: Sequence[Retirement]
) -> tuple[RecordArray, RecordArray]:
    """Return each usable report of another position than its sensor's previous one, and that sensor's identity."""
    is_usable = runs["position"] != UNUSABLE_POSITION
    follows_usable, runs = np.roll(is_usable, 1)[is_usable], runs[is_usable]
    key, position = runs["sensor_index"], runs["position"]
    identity, is_start = sensors.identity[key], np.ones(len(runs), np.bool_)
    is_start[1:] = (identity[1:] != identity[:-1]) | (position[1:] != position[:-1])
    rows = np.flatnonzero(is_start[1:] & (identity[1:] == identity[:-1])) + 1
    # Runs of one position can be nested, so the one that starts last need not end last.
    previous = np.lexsort((key, runs["last_us"], np.cumsum(is_start)))[rows - 1]
    previous_us: Int64Array = runs["last_us"][previous]
    changes = np.zeros(len(rows), POSITION_CHANGE_DTYPE)
    changes["event_time_us"], changes["breaker_index"] = runs["first_us"][rows], sensors.breaker_index[key[rows]]
    changes["position"], changes["previous_position"] = position[rows], position[previous]
    # A gateway's claims say nothing about a sensor whose newest report is unusable, or that was retired meanwhile.
    is_claimed = sensors.is_on_change[key[rows]] & follows_usable[rows]
    is_claimed &= sensors.source[key[rows]] == sensors.source[key[previous]]
    for retirement in retirements:
        is_spanned = (previous_us < retirement.start_us) & (changes["event_time_us"] >= retirement.end_us)
        is_claimed &= ~(is_spanned & np.isin(key[rows], retirement.sensor_keys))
    confirmed_us = find_confirmed_times(claims, sensors.first_gateway_key[sensors.gateway_key[key[rows]]], previous_us)
    changes["earliest_time_us"] = np.minimum(np.where(is_claimed, confirmed_us, previous_us), changes["event_time_us"])
    return changes, identity[rows]


def _find_context_start(changes: RecordArray, start_us: int) -> int:
    """Return a time, up to `start_us`, such that none of one breaker's later changes can repeat an earlier one."""
    first_row = max(0, int(np.searchsorted(changes["event_time_us"], start_us)) - MAX_CONTEXT_CHANGE_COUNT)
    for time_us, earliest_us in changes[["event_time_us", "earliest_time_us"]][first_row:][::-1].tolist():
        if time_us < start_us:
            break
        start_us = min(start_us, earliest_us - MAX_SKEW_US)
    return start_us


def _mark_first_reports(changes: RecordArray, identity: RecordArray) -> Iterator[bool]:
    """Yield, for each change of one breaker's sensors, whether it does not repeat another sensor's.

    A sensor repeats listed changes in their order, each at most once, and none that was superseded before its report.
    """
    times_us: list[int] = []
    listed: list[tuple[int, int, int]] = []
    next_rows: dict[int, int] = {}
    for (time_us, _, position, previous, earliest_us), sensor in zip(changes.tolist(), identity.tolist(), strict=True):
        first_row = max(
            next_rows.get(sensor, 0),
            bisect.bisect_left(times_us, earliest_us - MAX_SKEW_US),
            bisect.bisect_left(times_us, time_us - MAX_SKEW_US) - 1,
        )
        for row in range(first_row, len(listed)):
            other_sensor, other_position, other_previous = listed[row]
            is_same = other_position == position
            # The other sensor may have reported the whole operation without its intermediate position.
            if other_sensor != sensor and (
                is_same or (position == Position.INTERMEDIATE and other_previous == previous)
            ):
                next_rows[sensor] = row + is_same
                yield False
                break
        else:
            times_us.append(time_us)
            listed.append((sensor, position, previous))
            yield True
