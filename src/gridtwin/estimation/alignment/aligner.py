"""Brings the evidence of an area's search to one time, and keeps the events that it has found for the next search."""

from collections.abc import Generator, Mapping
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.alignment import parameters
from gridtwin.estimation.alignment.discounts import compute_discounts
from gridtwin.estimation.alignment.events import EventFit, FitMemory, Operation, SettingEvent
from gridtwin.estimation.alignment.observations import ROW_DTYPE, STEP_DTYPE
from gridtwin.estimation.alignment.sensitivities import CURRENT, VOLTAGE, Sensitivities, Surroundings
from gridtwin.estimation.alignment.switching import SIMULTANEOUS_US, SwitchingLog
from gridtwin.estimation.alignment.transfers import list_transfers
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import Region, RegionBuilder
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU
from gridtwin.estimation.network.layout import DOUBT_DTYPE, OPEN
from gridtwin.estimation.parameters import EVENT_SPREAD_US, MAX_PROMPT_AGE_US, STEP_MEMORY_US
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import SettingKind
from gridtwin.model.system import System

SHIFT_FIELDS = ("shift", "shift_variance", "aligned_value", "is_step_open", "event_age_us")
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


def _gather_setting_changes(region: Region, area_evidence: Mapping[int, Evidence]) -> RecordArray:
    """Return the changes of the region's settings, with the region's ends and buses."""
    parts = []
    for source in region.sources:
        evidence = area_evidence[source.area]
        changes = evidence.setting_changes.copy()
        if len(changes):
            indices = np.full((2, max(len(evidence.ends), len(evidence.shunts))), -1)
            indices[0, source.source_buses], indices[1, source.source_ends] = source.buses, source.ends
            changes["index"] = indices[1 * (changes["kind"] == SettingKind.TAP_POSITION), changes["index"]]
        parts.append(changes[changes["index"] >= 0])
    return np.concatenate(parts, dtype=parts[0].dtype, casting="no")


def _create_setting_event(
    model: Sensitivities, change: RecordArray, ends: RecordArray, may_be_closed: BoolArray, as_of_us: int
) -> SettingEvent:
    start_us, end_us = as_of_us - int(change["start_age_us"]), as_of_us - int(change["end_age_us"])
    nodes = np.full(int(change["kind"] == SettingKind.GENERATOR_STATUS), int(change["index"]))
    return SettingEvent(
        (int(change["kind"]), int(change["index"]), end_us),
        (min(start_us, end_us) - EVENT_SPREAD_US, end_us + parameters.CLOCK_TOLERANCE_US),
        *model.predict_setting_effects(change, ends, may_be_closed),
        model.create_dispatch_patterns(nodes, np.full(len(nodes), abs(change["change"].real) + change["sigmas"][0])),
    )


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
    newest_us = np.int64(as_of_us + parameters.CLOCK_TOLERANCE_US) - readings["newest_age_us"]
    rows["newest_us"] = np.maximum(rows["confirmed_us"], newest_us)
    rows["has_reading"], is_suspect = (
        has_reading,
        readings["is_zero"] | readings["is_transformed"] | readings["is_repeated"] | readings["is_discordant"],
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
        self._memory = FitMemory()
        self._switching = SwitchingLog()

    def forget_events(self) -> None:
        self._model, self._memory, self._switching = None, FitMemory(), SwitchingLog()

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
        evidence = evidence._replace(setting_changes=_gather_setting_changes(region, area_evidence))
        # Further steps may be about to arrive, but a reported change may have none until the next scan.
        step_age_us = max(region_steps["end_age_us"].min(initial=NO_AGE_US), MAX_PROMPT_AGE_US)
        ages_us = evidence.ends["change_age_us"], evidence.setting_changes["end_age_us"]
        report_age_us = min(column.min(initial=NO_AGE_US) for column in ages_us)
        if oldest_us <= min(step_age_us, report_age_us - SIMULTANEOUS_US):
            if self._network is not None and self._network.bus_count == region.bus_count:
                self._mark_opened_lines(evidence, as_of_us)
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
            self._network = Surroundings(self._regions, region)
            self.forget_events()
            yield
        # A change that no reading precedes still explains its part of the steps that span later ones.
        is_relevant = region_steps["end_age_us"] <= oldest_us + 2 * parameters.CLOCK_TOLERANCE_US
        max_age_us = int(region_steps["start_age_us"][is_relevant].max(initial=oldest_us + SIMULTANEOUS_US))
        operations = self._switching.update_operations(self._network, evidence, as_of_us, max_age_us)
        changes = evidence.setting_changes[evidence.setting_changes["end_age_us"] < max_age_us]
        evidence = evidence._replace(setting_changes=changes)
        self._network.set_capacity_changes(readings["capacity_change_mw"][region.bus_count : 2 * region.bus_count, 0])
        is_closed, is_live = self._find_live_part(self._network, evidence, region_steps, operations)
        if self._model is None or not self._model.has_topology(evidence, is_live):
            buffer, self._model = None if self._model is None else self._model.responses, None
            model = Sensitivities(region, self._network, evidence, is_closed, is_live, buffer)
            yield from model.compute_responses(evidence)
            self._model = model
        model, is_usable = self._model, is_live[region.element_bus]
        is_failed = readings["is_discordant"] & ~readings["is_repeated"]  # A frozen gateway's earlier steps were real.
        region_steps["is_suspect"] |= is_failed.ravel()[region_steps["row"]]
        is_omitted = ~is_usable[region_steps["row"] // 2]
        omitted_steps = region_steps[is_omitted & (region_steps["end_age_us"] < max_age_us)]
        region_steps = region_steps[~is_omitted]
        rows = _create_rows(
            model, readings.take(model.elements, axis=0).ravel(), is_usable[model.elements].repeat(2), as_of_us
        )
        steps = _create_steps(model, rows, region_steps, as_of_us)
        fit = EventFit(model, rows, steps, as_of_us)
        switched_us = evidence.ends["change_age_us"][self._network.branch_ends].min(axis=1) - EVENT_SPREAD_US
        settings = [
            _create_setting_event(
                model,
                item,
                evidence.ends,
                is_closed[: len(switched_us)] | (switched_us < item["start_age_us"]),
                as_of_us,
            )
            for item in changes
        ]
        reports = self._switching.list_report_windows(self._network)
        reports += [([item.key[1]], item.window_us) for item in settings if item.key[0] != SettingKind.TAP_POSITION]
        transfers = list_transfers(model, omitted_steps, is_closed, reports, as_of_us)
        yield from fit.run(sorted(operations + transfers, key=lambda item: item.time_us), settings, self._memory)
        previous, self._memory = self._memory, fit.create_memory()
        recent = [(as_of_us - item.time_us, item) for item in operations if as_of_us - item.time_us < oldest_us]
        self._mark_opened_lines(evidence, as_of_us)

        table, results = np.zeros(readings.shape, SHIFT_DTYPE), rows.reshape(-1, 2)
        table["shift"][model.elements], table["shift_variance"][model.elements] = results["shift"], results["variance"]
        ages_us = as_of_us - parameters.CLOCK_TOLERANCE_US - results["event_us"]
        table["event_age_us"][model.elements] = np.minimum(ages_us, NO_AGE_US)
        readings["change_variance"][model.elements] = results["ambiguity"]
        discounts = compute_discounts(region, self._network, evidence, is_live, model.omitted_parts, recent)
        readings["change_variance"] += discounts
        table["aligned_value"] = readings["value"] = readings["value"] + table["shift"]
        readings["shift"], readings["shift_variance"] = table["shift"], table["shift_variance"]
        readings["variance"] += table["shift_variance"]
        readings["is_switched"], evidence.ends["is_aligned"] = ~is_usable[:, None], True
        is_open = ~steps["is_explained"] & (region_steps["end_age_us"] < oldest_us)
        sizes = np.zeros(readings.size)
        np.maximum.at(sizes, region_steps["row"][is_open], np.abs(steps["observation"]["change"][is_open]))
        readings["open_step_size"][is_usable] = sizes.reshape(-1, 2)[is_usable]
        is_open |= ~steps["is_explained"] & self._memory.is_refuted
        table["is_step_open"].flat[region_steps["row"][is_open]] = True
        shifts[source.source_elements] = table[source.elements]
        surprised = model.elements[np.flatnonzero(fit.is_surprising & (rows["variance"] > 0)) // 2]
        is_new = any(not item.is_among(list(previous.events)) for _, item in recent)
        if is_new or self._memory.setting_keys - previous.setting_keys:
            surprised = np.concatenate([surprised, np.flatnonzero(discounts.any(axis=1))])
        has_events = bool(rows["variance"].any() or discounts.any())
        return Alignment(shifts, has_events, frozenset(region.bus_area[region.element_bus[surprised]].tolist()))

    def _mark_opened_lines(self, evidence: Evidence, as_of_us: int) -> None:
        """Without flow sensors, a line with stuck statuses leaves no residual, but its opening leaves steps."""
        recent = (event for event in self._memory.events if as_of_us - event.time_us < STEP_MEMORY_US)
        if self._network is not None and (lines := [line for event in recent for line in event.lines]):
            evidence.ends["may_have_opened"][self._network.branch_ends[lines]] = True

    @staticmethod
    def _find_live_part(
        network: Surroundings, evidence: Evidence, steps: RecordArray, operations: list[Operation]
    ) -> tuple[BoolArray, BoolArray]:
        """Return the closed branches, and the nodes that have been energized throughout, as far as readings show."""
        is_closed = np.ones(len(network.end_node), np.bool_)
        is_closed[: len(network.branch_ends)] = (evidence.ends["report"][network.branch_ends] != OPEN).all(axis=1)
        is_operated = np.zeros_like(is_closed)
        is_operated[[branch for operation in operations for branch in operation.branches]] = True
        voltages, is_dead = evidence.readings[: network.bus_count, 1], np.zeros(network.node_count, np.bool_)
        is_dead[: len(voltages)] = (
            (voltages["value"] < MIN_VOLTAGE_PU) & np.isfinite(voltages["variance"]) & ~voltages["is_zero"]
        )
        is_collapse = (steps["row"] < 2 * len(voltages)) & (np.abs(steps["change"]) > parameters.COLLAPSE_PU)
        is_dead[steps["row"][is_collapse & ~steps["is_suspect"]] // 2] = True
        is_suspect, changes = np.zeros_like(is_dead), evidence.setting_changes
        is_suspect[network.end_node[is_operated]] = True
        is_suspect[changes["index"][changes["kind"] == SettingKind.GENERATOR_STATUS]] = True
        return is_closed, network.find_supplied_nodes(is_closed & ~is_operated, is_dead, is_suspect)
