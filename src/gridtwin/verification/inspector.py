"""An additional whole-grid client that decodes and checks every version, and keeps a few for the accuracy pass.

The timed clients record only a hash of each area, which ties their content to what was checked here.
"""

import numpy as np
from msgspec.structs import replace

from gridtwin.arrays import Int64Array
from gridtwin.client.operator import OperatorClient
from gridtwin.client.operator_update import Update
from gridtwin.model.sensors import compute_max_reading_age_us
from gridtwin.model.state import Label, Reason, State, concatenate_states
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.check_state import Observable, StateChecker, count_known_values
from gridtwin.verification.check_subscribers import CERTAINLY_CURRENT_US, STALE_AFTER_US
from gridtwin.verification.clock import format_offset
from gridtwin.verification.false_values import ErrorMonitor
from gridtwin.verification.model_projection import sum_omitted_flows
from gridtwin.verification.records import InspectorRecord, StateSample
from gridtwin.verification.subscriber import SubscriberRecorder
from gridtwin.verification.summary import MAX_EXAMPLE_COUNT, Findings

RANDOM_SAMPLE_COUNT = 5
MAX_FAULT_SAMPLE_COUNT = 3


def plan_samples(simulation: Simulation) -> list[tuple[int, int | None]]:
    """Return (time_us, fault_index), sorted: one random time in each fifth of the run, and one in each worker fault."""
    scenario, start_us = simulation.scenario, simulation.measurement_start_us
    shares = np.arange(RANDOM_SAMPLE_COUNT) + np.random.default_rng(simulation.seed).random(RANDOM_SAMPLE_COUNT)
    span_us = 0.97 * (simulation.end_us - start_us)
    random_samples = [(start_us + int(share / RANDOM_SAMPLE_COUNT * span_us), None) for share in shares]
    fault_samples = [
        (start_us + round(min(fault.start_s + fault.duration_s / 2, scenario.duration_s - 1) * 1e6), index)
        for index, fault in enumerate(scenario.node_faults)
        if fault.role == "worker"
    ]
    return sorted([*random_samples, *fault_samples[:MAX_FAULT_SAMPLE_COUNT]], key=lambda sample: sample[0])


class Inspector:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation, self._system = simulation, simulation.system
        area_count = self._system.partition.area_count
        self._recorder = SubscriberRecorder("the inspector", simulation, np.arange(area_count, dtype=np.int32))
        self._findings = Findings()
        self._checker = StateChecker(self._system, self._findings)
        self._error_monitor = ErrorMonitor(simulation)
        self._offline_periods = simulation.get_offline_periods()
        self._silent_gateways = np.zeros(0, np.int32)
        self._max_age_us = np.zeros(len(self._system.sensors.gateway_id), np.int64)
        np.maximum.at(
            self._max_age_us, self._system.sensors.gateway_index, compute_max_reading_age_us(self._system.sensors)
        )
        self._observable = Observable(self._system, np.ones(len(self._system.sensors), bool))
        self._corruptions = simulation.get_corruptions()
        has_bad_clock = simulation.has_wrong_clock | (simulation.tables.gateways["unset_clock_end_us"] > 0)
        self._is_good = ~has_bad_clock[self._system.sensors.gateway_index]
        self._is_good[self._corruptions["sensor_index"]] = False
        self._was_flagged = np.zeros(len(self._system.sensors), bool)
        self._flagged_at_us = np.zeros(len(self._corruptions), np.int64)
        self._flagged_good_counts: list[int] = []
        self._known_counts: list[Int64Array] = []
        self._last_frame_us = np.full(area_count, simulation.measurement_start_us)
        self._last_report_time_us = np.zeros(len(self._system.breakers), np.int64)
        self._planned_samples = plan_samples(simulation)
        self._samples: list[StateSample] = []
        self._violating_samples: list[StateSample] = []

    async def record(self, client: OperatorClient) -> InspectorRecord:
        subscriber = await self._recorder.record(client, self._inspect)
        if self._error_monitor.is_overflowed:
            self._findings.add_violation("P5", "the versions have too many false values to record them all")
        return InspectorRecord(
            subscriber,
            self._findings,
            np.array(self._known_counts, np.int32).reshape(-1, len(subscriber.areas)),
            np.array(self._flagged_good_counts, np.int64),
            int((self._was_flagged & self._is_good).sum()),
            self._flagged_at_us,
            self._samples,
            self._violating_samples,
            self._error_monitor.versions,
        )

    def _inspect(self, update: Update, received_at_us: int) -> None:
        stale_areas = update.get_stale_areas()
        state = concatenate_states([update.get_state(area) for area in range(self._system.partition.area_count)])
        context = f"version={update.version} ({format_offset(self._simulation, update.as_of_us)})"
        violation_count = sum(self._findings.violation_counts.values())
        omitted_flows = sum_omitted_flows(update)
        self._checker.check(state, self._get_observable(update.as_of_us, received_at_us), context, omitted_flows)
        sample = StateSample(update.version, update.as_of_us, received_at_us, state, omitted_flows=omitted_flows)
        self._check_report_times(state)
        self._check_stale_areas(state, stale_areas, update.as_of_us, received_at_us)
        has_violation = sum(self._findings.violation_counts.values()) > violation_count
        if has_violation and len(self._violating_samples) < MAX_EXAMPLE_COUNT:
            self._violating_samples.append(sample)
        if self._simulation.measurement_start_us <= update.as_of_us < self._simulation.end_us:
            self._error_monitor.add_version(state, update.as_of_us, received_at_us)
        self._known_counts.append(count_known_values(self._system, state))
        self._record_rejections(state, update.as_of_us, received_at_us)

        watch, breakers = self._recorder.breaker_watch, state.breakers
        wrong = np.flatnonzero((breakers["label"] != Label.UNKNOWN) & (breakers["position"] != watch.true_positions))
        watch.add_suspects((np.searchsorted(self._system.partition.breaker_start, wrong, side="right") - 1).tolist())
        if self._planned_samples and self._planned_samples[0][0] <= update.as_of_us < self._simulation.end_us:
            _, fault_index = self._planned_samples.pop(0)
            self._samples.append(replace(sample, fault_index=fault_index))

    def _get_observable(self, as_of_us: int, received_at_us: int) -> Observable:
        """Exclude the gateways that are offline, and whose readings have all expired at the as-of time."""
        periods = self._offline_periods
        stamped_start_us = periods["start_us"] + self._simulation.clock_offset_us[periods["gateway_index"]]
        is_silent = (stamped_start_us < as_of_us - self._max_age_us[periods["gateway_index"]]) & (
            received_at_us < periods["end_us"]
        )
        if not np.array_equal(silent_gateways := periods["gateway_index"][is_silent], self._silent_gateways):
            self._silent_gateways = silent_gateways
            self._observable = Observable(self._system, ~np.isin(self._system.sensors.gateway_index, silent_gateways))
        return self._observable

    def _check_report_times(self, state: State) -> None:
        """P9: a breaker's newest report is never replaced by an older one. A time of 0 means that there is none."""
        self._findings.mark_checked("P9")
        time_us = state.breakers["last_report_time_us"]
        is_replaced = (time_us > 0) & (time_us < self._last_report_time_us)
        self._checker.report("P9", is_replaced, "breaker", "shows an older report than before", state.breakers)
        np.maximum(self._last_report_time_us, time_us, out=self._last_report_time_us)

    def _check_stale_areas(self, state: State, stale_areas: frozenset[int], as_of_us: int, received_at_us: int) -> None:
        has_frame = state.energized["reason"][self._system.partition.bus_start[:-1]] != Reason.NO_FRAME
        self._last_frame_us[has_frame] = np.maximum(self._last_frame_us[has_frame], as_of_us)
        is_stale = np.isin(np.arange(len(has_frame)), list(stale_areas))
        is_behind = min(as_of_us, self._simulation.end_us) - self._last_frame_us > STALE_AFTER_US
        self._checker.report("P7", is_behind & ~is_stale, "area", "has had no frame for 5 s and is not stale")
        if received_at_us - as_of_us < CERTAINLY_CURRENT_US:
            self._checker.report("P7", has_frame & is_stale, "area", "is current but shown as stale")

    def _record_rejections(self, state: State, as_of_us: int, received_at_us: int) -> None:
        flagged = state.rejections["sensor_index"]
        self._flagged_good_counts.append(int(self._is_good[flagged].sum()))
        if self._simulation.measurement_start_us <= as_of_us < self._simulation.end_us:
            self._was_flagged[flagged] = True
        waiting = np.flatnonzero((self._flagged_at_us == 0) & (self._corruptions["start_us"] <= as_of_us))
        if len(waiting):
            self._flagged_at_us[waiting[np.isin(self._corruptions["sensor_index"][waiting], flagged)]] = received_at_us
