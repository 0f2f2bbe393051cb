"""Brings the evidence of an area's search to one time, and keeps the events that it has found for the next search."""

from collections.abc import Generator, Mapping
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.alignment import parameters
from gridtwin.estimation.alignment.events import Event, EventFit, Operation
from gridtwin.estimation.alignment.observations import ROW_DTYPE, STEP_DTYPE
from gridtwin.estimation.alignment.sensitivities import CURRENT, VOLTAGE, Sensitivities, Surroundings
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import Region, RegionBuilder
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU
from gridtwin.estimation.network.layout import DOUBT_DTYPE, OPEN
from gridtwin.estimation.parameters import EVENT_SPREAD_US
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.system import System

SHIFT_FIELDS = ("shift", "shift_variance", "aligned_value", "event_age_us")
SHIFT_DTYPE = np.dtype([(name, DOUBT_DTYPE[name]) for name in SHIFT_FIELDS])


class Alignment(NamedTuple):
    shifts: RecordArray
    """SHIFT_DTYPE, with the shape of the readings of the area's `Evidence`."""
    has_events: bool
    """Whether any event is newer than a reading."""
    surprised_areas: frozenset[int]
    """The areas with old readings that a newly found event concerns."""


def _has_slow_sensors(system: System, area: int) -> bool:
    first, stop = system.partition.gateway_start[area : area + 2]
    periods_s = system.sensors.scan_period_s[slice(*system.gateway_sensor_start[[first, stop]])]
    intervals_s = np.concatenate([periods_s, system.sensors.gateway_flush_interval_s[first:stop]])
    return bool((1e6 * intervals_s > EVENT_SPREAD_US).any())


def _gather_steps(region: Region, area_evidence: Mapping[int, Evidence]) -> RecordArray:
    """Return the steps of the region's readings, with the region's rows."""
    parts = []
    for source in region.sources:
        evidence = area_evidence[source.area]
        steps, elements = evidence.steps.copy(), np.full(len(evidence.readings), -1)
        elements[source.source_elements] = source.elements
        steps["row"] = 2 * elements[steps["row"] // 2] + steps["row"] % 2
        parts.append(steps[steps["row"] >= 0])
    return np.concatenate(parts, dtype=parts[0].dtype, casting="no")


def _create_rows(model: Sensitivities, readings: RecordArray, is_usable: BoolArray, as_of_us: int) -> RecordArray:
    rows, has_reading = np.zeros(len(readings), ROW_DTYPE), np.isfinite(readings["variance"]) & is_usable
    noise = np.where(has_reading, np.maximum(readings["variance"], readings["sensor_sigma"] ** 2), 1.0)
    absences, latest_us = rows["absence"], np.int64(as_of_us - parameters.CLOCK_TOLERANCE_US)
    absences["row"], absences["variance"], rows["noise"] = np.arange(len(rows)), 2 * noise, noise
    absences["threshold"] = parameters.QUIET_SIGMAS * np.sqrt(noise)
    absences["partner_error"] = parameters.COUPLING_ERROR * (model.quantities != VOLTAGE)
    rows["first_us"], rows["confirmed_us"] = (
        np.int64(as_of_us) - readings["first_age_us"],
        latest_us - readings["confirmed_age_us"],
    )
    is_mixed = readings["newest_age_us"] < readings["age_us"] - EVENT_SPREAD_US
    rows["newest_us"] = np.maximum(rows["confirmed_us"], (latest_us - readings["newest_age_us"]) * is_mixed)
    rows["has_reading"], is_suspect = (
        has_reading,
        readings["is_zero"] | readings["is_transformed"] | readings["is_repeated"],
    )
    rows["is_witness"] = has_reading & (model.quantities != CURRENT) & ~is_suspect
    return rows


def _create_steps(model: Sensitivities, rows: RecordArray, source: RecordArray, as_of_us: int) -> RecordArray:
    steps, step_rows = np.zeros(len(source), STEP_DTYPE), model.element_rows[source["row"] // 2] + source["row"] % 2
    observations = steps["observation"]
    observations["row"], observations["change"], observations["variance"] = (
        step_rows,
        source["change"],
        source["variance"],
    )
    observations["partner_error"] = rows["absence"]["partner_error"][step_rows]
    steps["start_us"] = np.int64(as_of_us - parameters.CLOCK_TOLERANCE_US) - source["start_age_us"]
    steps["end_us"] = np.int64(as_of_us + parameters.CLOCK_TOLERANCE_US) - source["end_age_us"]
    steps["is_suspect"] = source["is_suspect"]
    steps["is_fitted"] = ~source["is_suspect"] & (model.quantities[step_rows] != CURRENT)
    return steps


class Aligner:
    """Serves an area where a point list declares slow sensors. Elsewhere an old reading is an exception."""

    def __init__(self, regions: RegionBuilder, area: int) -> None:
        self._regions = regions
        self.has_slow_sensors = _has_slow_sensors(regions.system, area)
        self._is_slow = {area: self.has_slow_sensors}
        self._network: Surroundings | None = None
        self._model: Sensitivities | None = None
        self._events: list[Event] = []

    def forget_events(self) -> None:
        self._model, self._events = None, []

    def start_alignment(
        self, region: Region, evidence: Evidence, area_evidence: Mapping[int, Evidence], as_of_us: int
    ) -> Generator[None, None, Alignment] | None:
        """Return short steps that advance the readings of the region's `evidence` in place; None if none is old."""
        for area in (source.area for source in region.sources if source.area not in self._is_slow):
            self._is_slow[area] = _has_slow_sensors(self._regions.system, area)
        if not any(self._is_slow[source.area] for source in region.sources):
            return None
        readings, region_steps = evidence.readings, _gather_steps(region, area_evidence)
        oldest_us = readings["confirmed_age_us"][np.isfinite(readings["variance"])].max(initial=0)
        ages_us = region_steps["end_age_us"], evidence.ends["change_age_us"]
        if oldest_us <= max(min(column.min(initial=NO_AGE_US) for column in ages_us), 2 * EVENT_SPREAD_US):
            return None
        shifts = np.zeros(area_evidence[region.own.area].readings.shape, SHIFT_DTYPE)
        return self._align_evidence(region, evidence, region_steps, shifts, as_of_us, int(oldest_us))

    def _align_evidence(
        self,
        region: Region,
        evidence: Evidence,
        region_steps: RecordArray,
        shifts: RecordArray,
        as_of_us: int,
        oldest_us: int,
    ) -> Generator[None, None, Alignment]:
        readings, source = evidence.readings, region.own
        if self._network is None or self._network.bus_count != region.bus_count:
            self._network, self._model, self._events = Surroundings(self._regions, region), None, []
            yield
        is_closed, is_live = self._find_live_part(self._network, evidence, region_steps)
        if self._model is None or not self._model.has_topology(is_closed, is_live):
            model = Sensitivities(region, self._network, evidence, is_closed, is_live)
            yield from model.compute_responses(evidence)
            self._model = model
        model, is_usable = self._model, is_live[region.element_bus]
        region_steps = region_steps[is_usable[region_steps["row"] // 2]]
        rows = _create_rows(model, readings[model.elements].ravel(), is_usable[model.elements].repeat(2), as_of_us)
        steps = _create_steps(model, rows, region_steps, as_of_us)
        fit = EventFit(model, rows, steps, as_of_us)
        previous = [event for event in self._events if event.times_us[-1] <= as_of_us]
        yield from fit.run(self._list_operations(self._network, evidence, is_live, as_of_us), previous)
        self._events = fit.events

        table, results = np.zeros(readings.shape, SHIFT_DTYPE), rows.reshape(-1, 2)
        table["shift"][model.elements], table["shift_variance"][model.elements] = results["shift"], results["variance"]
        ages_us = as_of_us - parameters.CLOCK_TOLERANCE_US - results["event_us"]
        table["event_age_us"][model.elements] = np.minimum(ages_us, NO_AGE_US)
        readings["change_variance"][model.elements] = results["ambiguity"]
        table["aligned_value"] = readings["value"] = readings["value"] + table["shift"]
        readings["variance"] += table["shift_variance"]
        readings["is_switched"], evidence.ends["is_aligned"] = ~is_usable[:, None], True
        is_open = ~steps["is_explained"] & (region_steps["end_age_us"] < oldest_us)
        is_explained = is_usable.repeat(2)
        is_explained[region_steps["row"][is_open]] = False
        readings["is_step_explained"] = is_explained.reshape(-1, 2)
        shifts[source.source_elements] = table[source.elements]
        surprised = model.elements[np.flatnonzero(fit.is_surprising & (rows["variance"] > 0)) // 2]
        return Alignment(
            shifts, bool(rows["variance"].any()), frozenset(region.bus_area[region.element_bus[surprised]].tolist())
        )

    @staticmethod
    def _find_live_part(network: Surroundings, evidence: Evidence, steps: RecordArray) -> tuple[BoolArray, BoolArray]:
        """Return the closed branches, and the nodes that have been energized throughout, as far as readings show."""
        reports, ages_us = (evidence.ends[name][network.branch_ends] for name in ("report", "change_age_us"))
        is_closed, is_steady = np.ones((2, len(network.end_node)), np.bool_)
        is_closed[: len(reports)], is_steady[: len(reports)] = (
            (reports != OPEN).all(axis=1),
            (ages_us == NO_AGE_US).all(axis=1),
        )
        voltages, is_dead = evidence.readings[: network.bus_count, 1], np.zeros(network.node_count, np.bool_)
        is_dead[: len(voltages)] = (
            (voltages["value"] < MIN_VOLTAGE_PU) & np.isfinite(voltages["variance"]) & ~voltages["is_zero"]
        )
        is_collapse = (steps["row"] < 2 * len(voltages)) & (np.abs(steps["change"]) > parameters.COLLAPSE_PU)
        is_dead[steps["row"][is_collapse & ~steps["is_suspect"]] // 2] = True
        return is_closed, network.find_supplied_nodes(is_closed & is_steady, is_dead)

    @staticmethod
    def _list_operations(
        network: Surroundings, evidence: Evidence, is_live: BoolArray, as_of_us: int
    ) -> list[Operation]:
        """Group the reported operations of the branches with a live end by time."""
        ages_us, flows = (evidence.ends[name][network.branch_ends] for name in ("change_age_us", "switched_flow"))
        has_operated = (ages_us < NO_AGE_US) & is_live[network.end_node[: len(ages_us)]].any(axis=1, keepdims=True)
        ages_us, sizes = np.where(has_operated, ages_us, -1).max(axis=1), (flows * has_operated).max(axis=1)
        operations, remaining = [], np.flatnonzero(ages_us >= 0)
        while len(remaining):
            age_us = int(ages_us[remaining].max())
            is_member = ages_us[remaining] > age_us - EVENT_SPREAD_US
            members, remaining = remaining[is_member], remaining[~is_member]
            operations.append(Operation(tuple(members.tolist()), sizes[members], as_of_us - age_us))
        return operations
