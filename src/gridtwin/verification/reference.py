"""The reference: a centralized weighted least squares estimate on the true topology, without bad-data processing.

It shares no code with `gridtwin.estimation`.
"""

from dataclasses import dataclass
from functools import partial

import numpy as np
from scipy import sparse

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.errors import GridtwinError
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import MAX_READING_AGE_US, Readings, SensorKind, Sensors
from gridtwin.verification.network import (
    Network,
    find_components,
    find_supplied_buses,
    get_kind_offsets,
    get_sensor_rows,
    get_unit_scales,
)
from gridtwin.verification.normal_equations import NormalEquations

CONSTRAINT_SIGMA_PU = 1e-5
"""The standard deviation of a zero injection."""
REFERENCE_ANGLE_SIGMA_RAD = 1e-8
MIN_CURRENT_SIGMAS = 6.0
"""|I| has no derivative at zero, so a current read within this many sigmas of zero is unused."""
MIN_ESTIMATED_CURRENT_SIGMAS = 1.0
"""So is one that the other readings put this close to zero, as after a trip."""
FLAT_START_DAMPING = 1.0
WARM_START_DAMPING = 100.0
"""The information that holds each variable at its value from the previous iteration."""
VARIANCE_DAMPING = 1e-6
"""The prior information on each variable when variances are computed: a sigma of 1,000 per unit or radians."""
MAX_PRIOR_SHARE = 0.01
"""A quantity is undeterminable if the prior contributes more than this share of its variance."""
CONFIRMATION_DAMPING = 1e-10
"""A weaker prior must contribute even more. It does not where the first one competed with equally weak readings."""
PROBE_COUNT = 4
MAX_ITERATION_COUNT = 40
CONVERGED_STEP_SIGMAS = 0.01


@dataclass(frozen=True)
class ReferenceEstimate:
    """Every quantity in engineering units, in the layout of `network.get_sensor_rows`; NaN where undeterminable.

    A de-energized bus has voltage and injections of 0 with sigma 0, and no angle.
    """

    grid: Grid
    value: FloatArray
    sigma: FloatArray
    needs_current: BoolArray
    """True where only a current magnitude, which leaves a sign open, makes the value locally determinable."""
    is_energized: BoolArray
    bus_island: IndexArray
    iteration_count: int
    is_converged: bool

    @property
    def bus_value(self) -> FloatArray:
        """Shape (bus_count, 4), in the order of BUS_COLUMNS."""
        return get_bus_table(self.grid, self.value)

    @property
    def bus_sigma(self) -> FloatArray:
        return get_bus_table(self.grid, self.sigma)

    @property
    def branch_value(self) -> FloatArray:
        """Shape (branch_count, 4), in the order of the first four BRANCH_COLUMNS."""
        return get_branch_table(self.grid, self.value)

    @property
    def branch_sigma(self) -> FloatArray:
        return get_branch_table(self.grid, self.sigma)


def get_bus_table(grid: Grid, quantities: RecordArray) -> RecordArray:
    return quantities[: 4 * len(grid.buses)].reshape(4, -1).T


def get_branch_table(grid: Grid, quantities: RecordArray) -> RecordArray:
    offsets = get_kind_offsets(grid)
    flows = quantities[offsets[SensorKind.P_FLOW_MW] : offsets[SensorKind.CURRENT_KA]]
    return flows.reshape(2, -1, 2).transpose(1, 2, 0).reshape(-1, 4)


def select_newest_readings(readings: Readings, as_of_us: int) -> tuple[IndexArray, FloatArray]:
    """Return (sensor_index, value) of each sensor's newest good reading in the 5 s up to `as_of_us`."""
    age_us = as_of_us - readings.event_time_us
    usable = np.flatnonzero((age_us >= 0) & (age_us <= MAX_READING_AGE_US) & (readings.quality == 0))
    usable = usable[np.argsort(age_us[usable], kind="stable")]
    sensor_index, first = np.unique(readings.sensor_index[usable], return_index=True)
    return sensor_index, readings.value[usable[first]]


def get_reading_sigmas(sensors: Sensors, sensor_index: IndexArray | Int64Array) -> FloatArray:
    """A value that is reported on a deadband may have moved anywhere inside it since."""
    return np.sqrt(sensors.sigma[sensor_index] ** 2 + np.nan_to_num(sensors.deadband[sensor_index]) ** 2 / 3)


def wrap_angle(angle: FloatArray, half_turn: float = np.pi) -> FloatArray:
    return (angle + half_turn) % (2 * half_turn) - half_turn


@dataclass(frozen=True)
class _Measurements:
    """At most one fused reading or constraint per quantity, in per unit."""

    row: Int64Array
    value: FloatArray
    root_weight: FloatArray
    kind: Int64Array

    def drop_small_currents(self, quantities: FloatArray) -> None:
        is_small = self.value * self.root_weight < MIN_CURRENT_SIGMAS
        is_small |= quantities[self.row] * self.root_weight < MIN_ESTIMATED_CURRENT_SIGMAS
        self.root_weight[(self.kind == SensorKind.CURRENT_KA) & is_small] = 0.0

    def weigh(
        self, quantities: FloatArray, jacobian: sparse.csr_array, excluded_kinds: tuple[SensorKind, ...] = ()
    ) -> tuple[FloatArray, sparse.csr_array]:
        """Return the residual and the Jacobian of the measurements, both in sigmas."""
        residual = self.value - quantities[self.row]
        residual = np.where(self.kind == SensorKind.ANGLE_DEG, wrap_angle(residual), residual)
        scale = self.root_weight * ~np.isin(self.kind, excluded_kinds)
        return scale * residual, sparse.csr_array(sparse.diags_array(scale) @ jacobian[self.row])


def _build_measurements(
    grid: Grid,
    sensors: Sensors,
    sensor_index: IndexArray,
    value: FloatArray,
    bus_island: IndexArray,
    is_energized: BoolArray,
) -> _Measurements:
    offsets, scale, bus_count = get_kind_offsets(grid), get_unit_scales(grid), len(grid.buses)
    is_used = (sensors.kind[sensor_index] < SensorKind.BREAKER) & np.isfinite(value)
    row, value = get_sensor_rows(grid, sensors, sensor_index[is_used]), value[is_used]
    value, sensor_weight = value / scale[row], (scale[row] / get_reading_sigmas(sensors, sensor_index[is_used])) ** 2
    weight = np.bincount(row, sensor_weight, offsets[-1]).astype(np.float64)
    kind = np.repeat(np.arange(len(offsets) - 1), np.diff(offsets))
    anchor = np.zeros(offsets[-1])
    anchor[row] = value
    deviation = np.where(kind[row] == SensorKind.ANGLE_DEG, wrap_angle(value - anchor[row]), value - anchor[row])
    fused = anchor + np.bincount(row, sensor_weight * deviation, offsets[-1]) / np.maximum(weight, 1e-300)

    bus_weight, bus_value = get_bus_table(grid, weight), get_bus_table(grid, fused)
    bus_weight[grid.buses.is_zero_injection, 2:], bus_value[grid.buses.is_zero_injection, 2:] = (
        CONSTRAINT_SIGMA_PU**-2,
        0.0,
    )
    by_priority = np.lexsort((grid.buses.id, ~grid.buses.is_slack))
    reference_bus = by_priority[np.unique(bus_island[by_priority], return_index=True)[1]]
    reference_bus = reference_bus[np.bincount(bus_island, weight[bus_count : 2 * bus_count]) == 0]
    bus_weight[reference_bus, 1] = REFERENCE_ANGLE_SIGMA_RAD**-2
    bus_value[reference_bus, 1] = np.radians(np.where(grid.buses.is_slack, grid.buses.angle_deg, 0.0))[reference_bus]
    bus_weight[~is_energized] = 0.0
    row = np.flatnonzero(weight)
    return _Measurements(row, fused[row], np.sqrt(weight[row]), kind[row])


def _align_island_angles(
    network: Network, measurements: _Measurements, bus_island: IndexArray, variables: FloatArray
) -> None:
    """Rotate each island by the circular mean of its angle residuals."""
    angle = variables[network.node_count : 2 * network.node_count]
    is_angle = measurements.kind == SensorKind.ANGLE_DEG
    bus = measurements.row[is_angle] - len(bus_island)
    rotation = np.zeros(bus_island.max() + 1, complex)
    np.add.at(rotation, bus_island[bus], np.exp(1j * (measurements.value[is_angle] - angle[network.bus_node[bus]])))
    angle[network.bus_node] += np.angle(rotation)[bus_island]


def _iterate(
    network: Network,
    equations: NormalEquations,
    measurements: _Measurements,
    variables: FloatArray,
    excluded_kinds: tuple[SensorKind, ...],
    iteration_limit: int,
    damping: float,
) -> tuple[int, bool]:
    """Apply damped Gauss-Newton steps to `variables`; return the iteration count and whether they converged.

    The damping acts on the step, not on the solution. It grows with the iteration count, which stops directions with
    almost no information from oscillating.
    """
    for iteration in range(1, iteration_limit + 1):
        residual, matrix = measurements.weigh(*network.linearize(variables), excluded_kinds)
        equations.factorize(matrix, damping * 2.0 ** max(0, iteration - 5))
        step = equations.solve_projected(matrix, residual)
        if not np.isfinite(step).all():
            raise GridtwinError(f"the reference estimator produced a non-finite step in iteration {iteration}")
        # A current near zero can make full steps alternate between two points; a half step ends between them.
        variables += step / 2 if iteration % 3 == 0 and iteration > 3 else step
        variables[: network.node_count] = np.clip(variables[: network.node_count], 0.2, 2.0)
        if np.abs(matrix @ step).max(initial=0.0) < CONVERGED_STEP_SIGMAS:
            return iteration, True
    return iteration_limit, False


def _estimate_prior_variance(equations: NormalEquations, jacobian: sparse.csr_array, damping: float) -> FloatArray:
    """Estimate damping * |G^-1 g|^2, the prior's part of each variance, from random shifts of the prior mean.

    The part is below 1e-4 of a determinable value's variance and nearly all of an undeterminable one's, so the
    sampling error of a few probes does not matter.
    """
    generator = np.random.default_rng(0)
    identity = sparse.eye_array(jacobian.shape[1], format="csr")
    shifts = [equations.solve_projected(identity, generator.normal(size=jacobian.shape[1])) for _ in range(PROBE_COUNT)]
    return np.asarray(damping * np.mean((jacobian @ np.column_stack(shifts)) ** 2, axis=1))


def _find_determinable(
    equations: NormalEquations, matrix: sparse.csr_array, jacobian: sparse.csr_array, limit: FloatArray
) -> BoolArray:
    """Return which quantities owe at most `limit` to the prior. `equations` holds `matrix` with VARIANCE_DAMPING."""
    prior_variance = _estimate_prior_variance(equations, jacobian, VARIANCE_DAMPING)
    is_determinable = prior_variance <= limit
    if not is_determinable.all():
        equations.factorize(matrix, CONFIRMATION_DAMPING)
        is_determinable |= _estimate_prior_variance(equations, jacobian, CONFIRMATION_DAMPING) < prior_variance
    return is_determinable


def estimate_reference(
    grid: Grid,
    sensors: Sensors,
    is_closed: BoolArray,
    sensor_index: IndexArray,
    value: FloatArray,
    *,
    is_energized: BoolArray | None = None,
    initial_voltage: ComplexArray | None = None,
) -> ReferenceEstimate:
    """Estimate every quantity with its exact linearized sigma.

    Args:
        is_closed: Shape (branch_count, 2), the true position of each branch end.
        sensor_index: The sensor of each reading, usually from `select_newest_readings`. Breaker readings are ignored.
        value: The readings in their sensors' units.
        is_energized: Per bus. By default an island is energized if it has a slack bus or a generator in service.
        initial_voltage: Complex per-unit bus voltages at which to start; a flat start by default.
    """
    bus_island = find_components(grid, is_closed[:, 0] & is_closed[:, 1])
    if is_energized is None:
        is_energized = find_supplied_buses(grid, bus_island)
    network = Network(grid, is_closed, is_energized)
    equations = NormalEquations(network.build_structure())
    measurements = _build_measurements(grid, sensors, sensor_index, value, bus_island, is_energized)

    variables = network.create_flat_start()
    if initial_voltage is not None:
        node = network.bus_node[is_energized]
        variables[node] = np.abs(initial_voltage[is_energized])
        variables[node + network.node_count] = np.angle(initial_voltage[is_energized])
    # Angles wrap and currents have no sign, so neither is used far from the solution. Couplers start without flow.
    start_count, damping = (4, FLAT_START_DAMPING) if initial_voltage is None else (1, WARM_START_DAMPING)
    iterate = partial(_iterate, network, equations, measurements, variables, damping=damping)
    iterate((SensorKind.ANGLE_DEG, SensorKind.CURRENT_KA), start_count)
    _align_island_angles(network, measurements, bus_island, variables)
    measurements.drop_small_currents(network.linearize(variables)[0])
    iteration_count, is_converged = iterate((), MAX_ITERATION_COUNT)

    quantities, jacobian = network.linearize(variables)
    matrix = measurements.weigh(quantities, jacobian)[1]
    equations.factorize(matrix, VARIANCE_DAMPING)
    variance = np.maximum(equations.compute_variances(jacobian), 0.0)
    prior_variance_limit = MAX_PRIOR_SHARE * np.maximum(variance, CONSTRAINT_SIGMA_PU**2)
    is_determinable = _find_determinable(equations, matrix, jacobian, prior_variance_limit)
    needs_current = np.zeros_like(is_determinable)
    if (measurements.kind == SensorKind.CURRENT_KA).any():
        matrix = measurements.weigh(quantities, jacobian, (SensorKind.CURRENT_KA,))[1]
        equations.factorize(matrix, VARIANCE_DAMPING)
        needs_current = is_determinable & ~_find_determinable(equations, matrix, jacobian, prior_variance_limit)

    scale = np.where(is_determinable, get_unit_scales(grid), np.nan)
    estimate, sigma = quantities * scale, np.sqrt(variance) * scale
    for table in (get_bus_table(grid, estimate), get_bus_table(grid, sigma)):
        table[~is_energized] = (0.0, np.nan, 0.0, 0.0)
    return ReferenceEstimate(
        grid, estimate, sigma, needs_current, is_energized, bus_island, start_count + iteration_count, is_converged
    )
