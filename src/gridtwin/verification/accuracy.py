"""Compares one published version with ground truth and with the reference estimate."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.sensors import Position, SensorKind, Sensors
from gridtwin.model.state import Label
from gridtwin.model.tables import select_rows
from gridtwin.verification.check_state import StateChecker
from gridtwin.verification.clock import Timeline, format_offset
from gridtwin.verification.exemptions import CONTRADICTION_SIGMAS, MIN_ENERGIZED_VOLTAGE_PU
from gridtwin.verification.false_values import ErrorFinder, find_exemptions
from gridtwin.verification.field import (
    Field,
    flatten_tables,
    get_reference_grid,
    get_true_quantities,
    get_true_voltages,
)
from gridtwin.verification.network import find_components, find_supplied_buses, get_kind_offsets, get_sensor_rows
from gridtwin.verification.records import StateSample
from gridtwin.verification.reference import (
    ReferenceEstimate,
    estimate_reference,
    get_branch_table,
    get_bus_table,
    get_reading_sigmas,
    wrap_angle,
)
from gridtwin.verification.summary import Findings

# By analog SensorKind. Angles have no limit and do not count for coverage; currents are not published.
SIGMA_LIMITS = np.array([0.02, np.nan, 5.0, 5.0, 5.0, 5.0, np.nan])
"""Coverage is of the values that the reference determines within these."""
PUBLISHED_SIGMA_LIMITS = np.array([0.02, np.nan, 20.0, 20.0, 20.0, 20.0, np.nan])
PUBLISHED_SIGMA_SHARES = np.array([0.0, np.nan, 0.05, 0.05, 0.05, 0.05, np.nan])
"""A value is covered only if its published sigma is within the limit plus this share of the value."""
RESOLUTIONS = np.array([1e-6, 1e-4, 1e-3, 1e-3, 1e-3, 1e-3, np.nan])
"""An error below this is rounding of the published value or of ground truth."""


def compute_prediction_sigmas(
    sensors: Sensors, reference: ReferenceEstimate, used_sensors: IndexArray, sensor_index: IndexArray | Int64Array
) -> FloatArray:
    """Return the sigma of each reading minus its prediction from the others, in the sensor's own sigmas."""
    sigma = reference.sigma[get_sensor_rows(reference.grid, sensors, sensor_index)]
    variance = (sigma / get_reading_sigmas(sensors, sensor_index)) ** 2
    with np.errstate(divide="ignore"):
        variance = np.where(np.isin(sensor_index, used_sensors), variance / np.maximum(1 - variance, 0), variance)
    return np.sqrt(1 + np.nan_to_num(variance, nan=np.inf, posinf=np.inf))


def describe_sample(timeline: Timeline, sample: StateSample) -> str:
    return f"sampled version={sample.version} ({format_offset(timeline, sample.as_of_us)})"


class SampleEvaluation:
    """Construction solves the reference, which takes seconds on a large grid and mostly releases the GIL."""

    def __init__(self, field: Field, sample: StateSample) -> None:
        self._field, self.sample, self._sensors = field, sample, field.system.sensors
        self._grid = grid = get_reference_grid(field, sample.as_of_us)
        self._kind = np.repeat(np.arange(len(SIGMA_LIMITS)), np.diff(get_kind_offsets(grid)))
        self._true_state = field.get_truth(sample.as_of_us)
        self._truth = get_true_quantities(grid, self._true_state)
        self._value, self._sigma, self._label = (
            flatten_tables(grid, sample.state.buses[name], sample.state.branches[name])
            for name in ("value", "sigma", "label")
        )
        readings = field.get_reference_readings(sample.as_of_us, sample.received_at_us)
        self.readings = select_rows(readings, self._sensors.kind[readings.sensor_index] < SensorKind.BREAKER)
        """The reference's."""
        self._statuses = select_rows(readings, self._sensors.kind[readings.sensor_index] == SensorKind.BREAKER)
        self.delivered, self._is_corrupt, _ = field.get_delivered_readings(sample.as_of_us, sample.received_at_us)
        self._is_analog = self._sensors.kind[self.delivered.sensor_index] < SensorKind.BREAKER
        self.reference = self._estimate(self.readings.sensor_index, self.readings.value)
        self._is_exempt = np.zeros(len(self._kind), bool)
        self._exempt_undetectable_biases()
        errors = ErrorFinder(field).find_errors(sample.state, sample.as_of_us, sample.received_at_us)
        if len(errors.values):
            self._is_exempt[errors.values["index"][find_exemptions(field, [errors])[0][0]]] = True
        self._is_in_limit = (self.reference.sigma <= SIGMA_LIMITS[self._kind]) & ~self.reference.needs_current
        self._error = self._compute_errors(self._value)

    def _estimate(self, sensor_index: IndexArray, value: FloatArray, grid: Grid | None = None) -> ReferenceEstimate:
        truth = self._true_state
        return estimate_reference(
            grid or self._grid,
            self._sensors,
            truth.is_closed,
            sensor_index,
            value,
            is_energized=truth.is_energized,
            initial_voltage=get_true_voltages(truth),
        )

    def find_invented_values(self) -> BoolArray:
        """Return the inferred values that the system's sensors do not determine at the true state.

        Noisy readings cannot decide that: where they admit no real solution for a flow that only its loss determines,
        the reference converges to a singular Jacobian. The zero injections are the model's: where one of them
        determines a value, no reading can show that its bus has a load.
        """
        is_invented: BoolArray = (self._label == Label.INFERRED) & np.isnan(self.reference.value)
        # The angle of a de-energized bus has no true value; the check of energization covers that case.
        is_invented &= np.isfinite(self._truth)
        if is_invented.any():
            is_invented &= ~(self._find_reported_zeros() & (self._value == 0))
        if is_invented.any():
            used = np.union1d(self.delivered.sensor_index[self._is_analog], self.readings.sensor_index)
            true_value = self._truth[get_sensor_rows(self._grid, self._sensors, used)]
            buses = replace(self._grid.buses, is_zero_injection=self._field.system.grid.buses.is_zero_injection)
            is_invented &= np.isnan(self._estimate(used, true_value, replace(self._grid, buses=buses)).value)
        return is_invented

    def _find_reported_zeros(self) -> BoolArray:
        """Return the quantities that are 0 if each fresh, correct open status holds, although its breaker has closed.

        An island is then de-energized if it has no live voltage reading, and either a zero one or no source.
        """
        system, grid, is_closed = self._field.system, self._grid, self._true_state.is_closed.copy()
        breakers = system.sensor_target_index[self._statuses.sensor_index[self._statuses.value == Position.OPEN]]
        is_closed[system.breakers.branch_index[breakers], system.breakers.side[breakers]] = False
        island = find_components(grid, is_closed[:, 0] & is_closed[:, 1])
        voltages = select_rows(self.readings, self._sensors.kind[self.readings.sensor_index] == SensorKind.VOLTAGE_PU)
        read_islands = island[self._sensors.element_index[voltages.sensor_index]]
        is_dead = np.isin(island, read_islands) | ~find_supplied_buses(grid, island)
        is_dead &= ~np.isin(island, read_islands[voltages.value > MIN_ENERGIZED_VOLTAGE_PU])
        is_idle = is_dead[get_end_buses(grid)] | ~is_closed
        return np.asarray(flatten_tables(grid, is_dead[:, None], is_idle.repeat(2, axis=1)) == 1)

    def _exempt_undetectable_biases(self) -> None:
        """Solve again with the undetectably biased readings that the system had, and exempt the values that move."""
        sensors, corrupt = self._sensors, select_rows(self.delivered, self._is_analog & self._is_corrupt)
        index = corrupt.sensor_index
        bias_sigmas = np.abs(corrupt.value - self._truth[get_sensor_rows(self._grid, sensors, index)])
        bias_sigmas /= get_reading_sigmas(sensors, index)
        limit = CONTRADICTION_SIGMAS * compute_prediction_sigmas(
            sensors, self.reference, self.readings.sensor_index, index
        )
        undetectable = select_rows(corrupt, bias_sigmas < limit)
        self.undetectable_count = len(undetectable)
        if not len(undetectable):
            return
        kept = select_rows(self.readings, ~np.isin(self.readings.sensor_index, undetectable.sensor_index))
        received = self._estimate(
            np.concatenate([kept.sensor_index, undetectable.sensor_index]),
            np.concatenate([kept.value, undetectable.value]),
        )
        shift = received.value - np.where(np.isnan(self.reference.value), self._truth, self.reference.value)
        shift = np.where(self._kind == SensorKind.ANGLE_DEG, wrap_angle(shift, 180.0), shift)
        self._is_exempt = np.abs(shift) > np.fmax(self.reference.sigma, received.sigma) + RESOLUTIONS[self._kind]

    def _compute_errors(self, value: FloatArray) -> FloatArray:
        """An island without angle readings is compared relative to its reference bus."""
        error, island = value - self._truth, self.reference.bus_island
        reference_bus = np.flatnonzero(self.reference.bus_sigma[:, 1] < 1e-5)
        offset_deg = np.zeros(island.max() + 1)
        offset_deg[island[reference_bus]] = (self.reference.bus_value - self._true_state.buses)[reference_bus, 1]
        is_angle = self._kind == SensorKind.ANGLE_DEG
        error[is_angle] = wrap_angle(error[is_angle] - offset_deg[island], 180.0)
        return np.abs(error)

    def compute_error_ratio(self, areas: Int64Array | None = None) -> float | None:
        """Return the larger of the ratios for voltage magnitudes and for powers, over the values that both know."""
        is_compared = self._is_in_limit & np.isfinite(self._error) & ~self._is_exempt
        if areas is not None:
            partition = self._field.system.partition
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
        limit = PUBLISHED_SIGMA_LIMITS[self._kind] + PUBLISHED_SIGMA_SHARES[self._kind] * np.abs(self._value)
        findings.add_sum("covered_value_count", (self._is_in_limit & (self._sigma <= limit)).sum())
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

    def check_inferred_labels(self, findings: Findings) -> None:
        """P5: nothing is inferred that the readings leave undetermined even on the true topology."""
        state, context = self.sample.state, describe_sample(self._field, self.sample)
        checker = StateChecker(self._field.system, findings, context)
        is_invented = self.find_invented_values()
        description = "is inferred, but the readings do not determine it"
        checker.report("P5", get_bus_table(self._grid, is_invented), "bus", description, state.buses)
        checker.report("P5", get_branch_table(self._grid, is_invented), "branch", description, state.branches)
