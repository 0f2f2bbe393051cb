"""Compares one published version with ground truth and with the reference estimate."""

from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import MAX_READING_AGE_US, Position, SensorKind
from gridtwin.model.state import Label, State
from gridtwin.model.system import System
from gridtwin.simulator.simulation import Simulation, Truth
from gridtwin.verification.check_state import Observable, StateChecker
from gridtwin.verification.check_subscribers import format_offset
from gridtwin.verification.network import find_components, get_kind_offsets, get_sensor_rows, get_unit_scales
from gridtwin.verification.records import StateSample
from gridtwin.verification.reference import (
    ReferenceEstimate,
    estimate_reference,
    get_branch_table,
    get_bus_table,
    wrap_angle,
)
from gridtwin.verification.summary import Findings

# By analog SensorKind. Angles have no limit and do not count for coverage; currents are not published.
SIGMA_LIMITS = np.array([0.02, np.nan, 5.0, 5.0, 5.0, 5.0, np.nan])
RESOLUTIONS = np.array([1e-6, 1e-4, 1e-3, 1e-3, 1e-3, 1e-3, np.nan])
"""An error below this is rounding of the published value or of ground truth."""
GROSS_ERROR_SIGMAS = 10.0
"""A gross error exceeds the sigma limit plus this many of the published sigmas."""
DETECTABLE_SIGMAS = 6.0
"""A bias is detectable if it exceeds this many sigmas of the reading minus its prediction from all other readings."""


def flatten_tables(grid: Grid, buses: RecordArray, branches: RecordArray) -> FloatArray:
    """Return the quantity vector that holds `buses` and `branches`; currents are NaN."""
    rows = np.arange(get_kind_offsets(grid)[-1])
    quantities = np.full(len(rows), np.nan)
    quantities[get_bus_table(grid, rows)], quantities[get_branch_table(grid, rows)] = buses, branches[:, :4]
    return quantities


def get_true_quantities(grid: Grid, truth: Truth) -> FloatArray:
    quantities, first_current = flatten_tables(grid, truth.buses, truth.branches), get_kind_offsets(grid)[-2]
    end_bus = np.column_stack([grid.branches.from_bus_index, grid.branches.to_bus_index])
    apparent_pu = np.hypot(truth.branches[:, 0:4:2], truth.branches[:, 1:4:2]) / grid.base_mva
    current_pu = apparent_pu / np.maximum(truth.buses[end_bus, 0], 1e-9)
    quantities[first_current:] = current_pu.ravel() * get_unit_scales(grid)[first_current:]
    return quantities


def compute_prediction_sigmas(
    simulation: Simulation, reference: ReferenceEstimate, used_sensors: IndexArray, sensor_index: Int64Array
) -> FloatArray:
    """Return the sigma of each reading minus its prediction from the others, in the sensor's own sigmas."""
    sensors = simulation.system.sensors
    variance = (
        reference.sigma[get_sensor_rows(reference.grid, sensors, sensor_index)] / sensors.sigma[sensor_index]
    ) ** 2
    with np.errstate(divide="ignore"):
        variance = np.where(np.isin(sensor_index, used_sensors), variance / np.maximum(1 - variance, 0), variance)
    return np.sqrt(1 + np.nan_to_num(variance, nan=np.inf, posinf=np.inf))


@dataclass
class SampleInputs:
    """What the simulator says about one sample's as-of time."""

    truth: Truth
    sensor_index: IndexArray
    value: FloatArray
    has_good_reading: BoolArray
    """Per sensor: a reading of good quality, corrupt or not, had been offered when the version was received."""
    bias_sigmas: FloatArray


def collect_inputs(simulation: Simulation, sample: StateSample) -> SampleInputs:
    readings = simulation.get_reference_readings(sample.as_of_us)
    is_analog = (simulation.system.sensors.kind[readings.sensor_index] != SensorKind.BREAKER) & (readings.quality == 0)
    return SampleInputs(
        simulation.get_truth(sample.as_of_us),
        readings.sensor_index[is_analog],
        readings.value[is_analog],
        simulation.get_newest_good_times(sample.as_of_us, sample.received_at_us) > 0,
        simulation.get_corruption_sigmas(sample.as_of_us),
    )


def find_uncontradicted_outages(system: System, state: State, inputs: SampleInputs) -> BoolArray:
    """Return the quantities of each island that only corrupt `open` reports disconnect, if all its readings are zero.

    Such an island is published as de-energized, and no reading says otherwise.
    """
    grid, sensors, truth = system.grid, system.sensors, inputs.truth
    is_corrupt = (sensors.kind == SensorKind.BREAKER) & (inputs.bias_sigmas > 0)
    corrupt = system.sensor_target_index[is_corrupt]
    is_connected = truth.is_closed[:, 0] & truth.is_closed[:, 1]
    is_connected[system.breakers.branch_index[corrupt[state.breakers["position"][corrupt] == Position.OPEN]]] = False
    island = find_components(grid, is_connected)
    is_supplied = np.isin(island, island[grid.generators.bus_index[grid.generators.is_in_service]])
    outage = np.where(truth.is_energized & ~is_supplied, island, -1)
    branch_outage = np.maximum(outage[grid.branches.from_bus_index], outage[grid.branches.to_bus_index])
    row_outage = flatten_tables(grid, outage[:, None], branch_outage[:, None])
    row_outage[get_kind_offsets(grid)[-2] :] = branch_outage.repeat(2)
    is_significant = np.abs(inputs.value) > DETECTABLE_SIGMAS * sensors.sigma[inputs.sensor_index]
    contradicted = row_outage[get_sensor_rows(grid, sensors, inputs.sensor_index[is_significant])]
    return np.asarray((row_outage >= 0) & ~np.isin(row_outage, contradicted))


def check_observed_labels(simulation: Simulation, sample: StateSample, inputs: SampleInputs) -> Findings:
    """Repeat the checks on every version, now with the exact set of sensors that had a reading."""
    findings, system = Findings(), simulation.system
    times_us = range(sample.as_of_us - MAX_READING_AGE_US, sample.received_at_us + 1, 50_000)
    was_online = np.any([simulation.get_online_gateways(time_us) for time_us in times_us], axis=0)
    is_confirmed = system.sensors.is_on_change & was_online[system.sensors.gateway_index]
    observable = Observable(system, inputs.has_good_reading | is_confirmed)
    StateChecker(system, findings).check(sample.state, observable, describe_sample(simulation, sample))
    return findings


def describe_sample(simulation: Simulation, sample: StateSample) -> str:
    return f"sampled version={sample.version} ({format_offset(simulation, sample.as_of_us)})"


class SampleEvaluation:
    """Construction solves the reference, which takes seconds on a large grid and mostly releases the GIL."""

    def __init__(self, simulation: Simulation, sample: StateSample, inputs: SampleInputs) -> None:
        self._simulation, self.sample, self.inputs = simulation, sample, inputs
        self._grid = grid = simulation.system.grid
        self._kind = np.repeat(np.arange(len(SIGMA_LIMITS)), np.diff(get_kind_offsets(grid)))
        self._truth = get_true_quantities(grid, inputs.truth)
        self._value, self._sigma, self._label = (
            flatten_tables(grid, sample.state.buses[field], sample.state.branches[field])
            for field in ("value", "sigma", "label")
        )
        self.reference = self._estimate(inputs.sensor_index, inputs.value)
        self._is_exempt = np.zeros(len(self._kind), bool)
        self._is_invented = self._find_invented_values()
        self._exempt_undetectable_biases()
        self._is_exempt |= find_uncontradicted_outages(simulation.system, sample.state, inputs)
        self._is_in_limit = (self.reference.sigma <= SIGMA_LIMITS[self._kind]) & ~self.reference.needs_current
        self._error = self._compute_errors(self._value)

    def _estimate(self, sensor_index: IndexArray, value: FloatArray) -> ReferenceEstimate:
        truth = self.inputs.truth
        voltage = np.asarray(truth.buses[:, 0] * np.exp(1j * np.radians(np.nan_to_num(truth.buses[:, 1]))), complex)
        return estimate_reference(
            self._grid,
            self._simulation.system.sensors,
            truth.is_closed,
            sensor_index,
            value,
            is_energized=truth.is_energized,
            initial_voltage=voltage,
        )

    def _find_invented_values(self) -> BoolArray:
        """Return the inferred values that the system's sensors do not determine at the true state.

        Noisy readings cannot decide that: where they admit no real solution for a flow that only its loss determines,
        the reference converges to a singular Jacobian.
        """
        is_invented: BoolArray = (self._label == Label.INFERRED) & np.isnan(self.reference.value)
        if is_invented.any():
            sensors = self._simulation.system.sensors
            is_used = self.inputs.has_good_reading & (sensors.kind != SensorKind.BREAKER)
            used = np.union1d(np.flatnonzero(is_used), self.inputs.sensor_index).astype(np.int32)
            is_invented &= np.isnan(self._estimate(used, self._truth[get_sensor_rows(self._grid, sensors, used)]).value)
        return is_invented

    def _exempt_undetectable_biases(self) -> None:
        """Solve again with the undetectably biased sensors that the system had, and exempt the values that move."""
        sensors, inputs = self._simulation.system.sensors, self.inputs
        is_analog = inputs.has_good_reading & (sensors.kind != SensorKind.BREAKER)
        corrupt = np.flatnonzero(is_analog & (inputs.bias_sigmas > 1))
        limit = DETECTABLE_SIGMAS * compute_prediction_sigmas(
            self._simulation, self.reference, inputs.sensor_index, corrupt
        )
        undetectable = corrupt[inputs.bias_sigmas[corrupt] < limit]
        self.undetectable_count = len(undetectable)
        is_added = is_analog.copy()
        is_added[inputs.sensor_index], is_added[undetectable] = False, True
        added = np.flatnonzero(is_added)
        if not len(undetectable):
            return
        bias = np.where(np.isin(added, undetectable), inputs.bias_sigmas[added] * sensors.sigma[added], 0.0)
        is_kept = ~np.isin(inputs.sensor_index, undetectable)
        received = self._estimate(
            np.concatenate([inputs.sensor_index[is_kept], added]),
            np.concatenate([inputs.value[is_kept], self._truth[get_sensor_rows(self._grid, sensors, added)] + bias]),
        )
        shift = received.value - np.where(np.isnan(self.reference.value), self._truth, self.reference.value)
        shift = np.where(self._kind == SensorKind.ANGLE_DEG, wrap_angle(shift, 180.0), shift)
        self._is_exempt = np.abs(shift) > np.fmax(self.reference.sigma, received.sigma) + RESOLUTIONS[self._kind]

    def _compute_errors(self, value: FloatArray) -> FloatArray:
        """An island without angle readings is compared relative to its reference bus."""
        error, island = value - self._truth, self.reference.bus_island
        reference_bus = np.flatnonzero(self.reference.bus_sigma[:, 1] < 1e-5)
        offset_deg = np.zeros(island.max() + 1)
        offset_deg[island[reference_bus]] = (self.reference.bus_value - self.inputs.truth.buses)[reference_bus, 1]
        is_angle = self._kind == SensorKind.ANGLE_DEG
        error[is_angle] = wrap_angle(error[is_angle] - offset_deg[island], 180.0)
        return np.abs(error)

    def compute_error_ratio(self, areas: Int64Array | None = None) -> float | None:
        """Return the larger of the ratios for voltage magnitudes and for powers, over the values that both know."""
        is_compared = self._is_in_limit & np.isfinite(self._error) & ~self._is_exempt
        if areas is not None:
            partition = self._simulation.system.partition
            is_selected = np.isin(np.arange(partition.area_count), areas)
            buses, branches = (
                is_selected.repeat(np.diff(start)) for start in (partition.bus_start, partition.branch_start)
            )
            is_compared &= flatten_tables(self._grid, buses[:, None], branches[:, None]) == 1
        reference_error = self._compute_errors(self.reference.value)
        is_voltage = self._kind == SensorKind.VOLTAGE_PU
        ratios = [
            float(np.linalg.norm(self._error[rows]) / np.linalg.norm(reference_error[rows]))
            for rows in (is_compared & is_voltage, is_compared & ~is_voltage)
            if reference_error[rows].any()
        ]
        return max(ratios, default=None)

    def measure(self, findings: Findings) -> None:
        """Add this sample to the accuracy figures."""
        if (ratio := self.compute_error_ratio()) is not None:
            findings.add_sum("error_ratio_square_sum", ratio**2)
            findings.add_sum("error_ratio_count", 1)
            findings.add_maximum("worst_error_ratio", ratio)
        is_published = np.isfinite(self._value)
        findings.add_sum("determinable_value_count", self._is_in_limit.sum())
        findings.add_sum("covered_value_count", (self._is_in_limit & is_published).sum())
        resolution, is_counted = RESOLUTIONS[self._kind], is_published & ~self._is_exempt
        findings.add_sum("published_value_count", is_counted.sum())
        findings.add_sum("exempt_value_count", (is_published & self._is_exempt).sum())
        for name, sigma_count in (("three_sigma_count", 3), ("ten_sigma_count", 10)):
            findings.add_sum(name, (is_counted & (self._error <= sigma_count * self._sigma + resolution)).sum())
        is_within = self._compute_errors(self.reference.value) <= 3 * self.reference.sigma + resolution
        findings.add_sum("reference_three_sigma_count", (is_within & self._is_in_limit).sum())
        # Zero injections and flows through open ends are exact, so they say nothing about calibration.
        is_random = is_counted & (self.reference.sigma > 5 * resolution)
        findings.add_sum("random_value_count", is_random.sum())
        findings.add_sum("one_sigma_count", (is_random & (self._error <= self._sigma)).sum())
        findings.add_maximum("undetectable_corrupt_sensor_count", self.undetectable_count)
        findings.add_sum("unconverged_reference_count", not self.reference.is_converged)
        energized = self.sample.state.energized
        is_wrong = (energized["label"] != Label.UNKNOWN) & (energized["value"] != self.inputs.truth.is_energized)
        findings.add_sum("wrong_energized_count", is_wrong.sum())

    def check_gross_errors(self, findings: Findings) -> None:
        """P5: no voltage or power is far from everything that was true while its evidence could have been read.

        Beside corrupt sensors, which take time to detect, such values are only counted.
        """
        simulation, as_of_us, state = self._simulation, self.sample.as_of_us, self.sample.state
        low, high, first_us = self._truth, self._truth, as_of_us - MAX_READING_AGE_US
        changes_us = simulation.flow_times_us[
            (first_us < simulation.flow_times_us) & (simulation.flow_times_us <= as_of_us)
        ]
        for time_us in changes_us[changes_us > simulation.start_time_us].tolist():
            truth = simulation.get_truth(time_us - 1)
            quantities = flatten_tables(self._grid, truth.buses, truth.branches)
            low, high = np.minimum(low, quantities), np.maximum(high, quantities)
        limit = SIGMA_LIMITS[self._kind] + GROSS_ERROR_SIGMAS * self._sigma
        is_gross = (np.maximum(low - self._value, self._value - high) > limit) & ~self._is_exempt
        findings.add_sum("gross_error_count", is_gross.sum())
        if not (
            simulation.scenario.corruptions
            or simulation.scenario.grid.parameter_error
            or simulation.clock_offset_us.any()
        ):
            checker = StateChecker(simulation.system, findings, describe_sample(simulation, self.sample))
            description = f"is over {GROSS_ERROR_SIGMAS:g} sigmas from any true value of the last 5 s"
            checker.report("P5", get_bus_table(self._grid, is_gross), "bus", description, state.buses)
            checker.report("P5", get_branch_table(self._grid, is_gross), "branch", description, state.branches)

    def check_inferred_labels(self, findings: Findings) -> None:
        """P5: nothing is inferred that the readings leave undetermined even on the true topology."""
        state, context = self.sample.state, describe_sample(self._simulation, self.sample)
        checker = StateChecker(self._simulation.system, findings, context)
        # The angle of a de-energized bus has no true value; `wrong_energized_count` covers that case.
        is_invented = self._is_invented & np.isfinite(self._truth)
        description = "is inferred, but the readings do not determine it"
        checker.report("P5", get_bus_table(self._grid, is_invented), "bus", description, state.buses)
        checker.report("P5", get_branch_table(self._grid, is_invented), "branch", description, state.branches)
