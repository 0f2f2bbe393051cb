"""The reference estimator against dense linear algebra on small random grids."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.model.grid import Branches, BranchKind, Buses, Generators, Grid, Substations
from gridtwin.model.sensors import Readings, SensorKind, Sensors
from gridtwin.verification.network import Network, get_kind_offsets, get_sensor_rows, get_unit_scales
from gridtwin.verification.reference import estimate_reference, select_newest_readings

BUS_COUNT = 24


def create_grid(generator):
    """Return a random tree with extra lines, one coupler and one phase shifter."""
    from_bus = np.concatenate([[generator.integers(bus) for bus in range(1, BUS_COUNT)], [2, 4, 6, 8]]).astype(np.int32)
    to_bus = np.concatenate([np.arange(1, BUS_COUNT), [13, 15, 17, 19]]).astype(np.int32)
    count, zeros, names = len(to_bus), np.zeros(BUS_COUNT), np.zeros(BUS_COUNT, "S1")
    is_line, is_shifter = np.arange(count) != 0, np.arange(count) == 5
    buses = Buses(
        np.arange(1, BUS_COUNT + 1), names, np.zeros(BUS_COUNT, np.int32), zeros + 110, zeros + 0.01, zeros + 0.02,
        zeros, zeros, zeros > 0, np.arange(BUS_COUNT) == 0, zeros + 1, zeros, zeros + 0.9, zeros + 1.1,
    )  # fmt: skip
    branches = Branches(
        np.arange(1, count + 1), np.zeros(count, "S1"), np.where(is_line, 0, BranchKind.COUPLER).astype(np.uint8),
        from_bus, to_bus, 0.01 * is_line, generator.uniform(0.03, 0.1, count) * is_line, np.zeros(count),
        0.02 * is_line, np.zeros(count), 0.02 * is_line, 1 + 0.03 * is_shifter, 4.0 * is_shifter, np.full(count, 100.0),
        np.ones(count, bool), np.ones(count, bool),
    )  # fmt: skip
    generators = Generators(np.array([1]), np.array([0], np.int32), *np.zeros((7, 1)), np.array([True]))
    return Grid(100.0, buses, branches, generators, Substations(names[:1], zeros[:1], zeros[:1]))


def create_sensors(grid, kinds):
    rows = [(kind, bus, 0) for kind in kinds if kind < SensorKind.P_FLOW_MW for bus in range(BUS_COUNT)]
    branch_kinds = [kind for kind in kinds if kind >= SensorKind.P_FLOW_MW]
    rows += [(kind, branch, side) for kind in branch_kinds for branch in range(len(grid.branches)) for side in (0, 1)]
    kind, element, side = np.array(rows).T
    sigma = np.array([0.002, 0.02, 0.5, 0.5, 0.5, 0.5, 0.003])[kind]
    return Sensors(kind.astype("S4"), kind * 0, kind, element, side, sigma, kind < 0, np.array([b"gw"]))


def create_case(seed, kinds=tuple(SensorKind)[: SensorKind.BREAKER]):
    generator = np.random.default_rng(seed)
    grid = create_grid(generator)
    is_closed = np.ones((len(grid.branches), 2), bool)
    is_closed[-1, 1] = False
    network = Network(grid, is_closed, np.ones(BUS_COUNT, bool))
    variables = network.create_flat_start() + generator.normal(0, 0.02, network.variable_count)
    variables[network.node_count : 2 * network.node_count] -= variables[network.node_count]
    return generator, grid, create_sensors(grid, kinds), is_closed, network, variables


def test_jacobian_matches_finite_differences():
    *_, network, variables = create_case(1)
    jacobian = network.linearize(variables)[1].toarray()
    for column, step in enumerate(1e-6 * np.eye(len(variables))):
        expected = (network.linearize(variables + step)[0] - network.linearize(variables - step)[0]) / 2e-6
        np.testing.assert_allclose(jacobian[:, column], expected, atol=1e-5)


def test_flows_match_the_pi_model():
    _, grid, _, _, network, variables = create_case(2)
    quantities, offsets, branches = network.linearize(variables)[0], get_kind_offsets(grid), grid.branches
    voltage = quantities[:BUS_COUNT] * np.exp(1j * quantities[BUS_COUNT : 2 * BUS_COUNT])
    flow = quantities[offsets[4] : offsets[5]] + 1j * quantities[offsets[5] : offsets[6]]
    inner = voltage[branches.from_bus_index[5]] / (1.03 * np.exp(1j * np.radians(4.0)))
    current = (inner - voltage[branches.to_bus_index[5]]) / (0.01 + 1j * branches.reactance_pu[5]) + 0.02j * inner
    assert flow[10] == pytest.approx(inner * current.conjugate())
    open_ended = 0.02j + 1 / (0.01 + 1j * branches.reactance_pu[-1] + 1 / 0.02j)
    assert flow[-2:] == pytest.approx([abs(voltage[8]) ** 2 * open_ended.conjugate(), 0])


@pytest.mark.parametrize("seed", range(12))
def test_sigmas_and_determinability_match_a_dense_svd(seed):
    kinds = tuple(SensorKind)[: SensorKind.CURRENT_KA]
    generator, grid, sensors, is_closed, network, variables = create_case(seed, kinds)
    # Whole elements lose their sensors; the slack bus keeps its angle sensor, which fixes the reference.
    is_kept = generator.random((2, len(grid.branches))) < 0.4
    is_used = is_kept[(sensors.kind >= SensorKind.P_FLOW_MW).astype(int), sensors.element_index]
    is_used = np.where(sensors.kind == SensorKind.ANGLE_DEG, sensors.element_index == 0, is_used)
    index, scale = np.flatnonzero(is_used), get_unit_scales(grid)
    rows = get_sensor_rows(grid, sensors, index)
    quantities, jacobian = network.linearize(variables)
    truth, jacobian = quantities * scale, jacobian.toarray() * scale[:, None]
    voltage = quantities[:BUS_COUNT] * np.exp(1j * quantities[BUS_COUNT : 2 * BUS_COUNT])

    result = estimate_reference(grid, sensors, is_closed, index, truth[rows], initial_voltage=voltage)

    _, singular, basis = np.linalg.svd(jacobian[rows] / sensors.sigma[index, None])
    rank = int((singular > 1e-8).sum())
    is_determinable = np.linalg.norm(jacobian @ basis[rank:].T, axis=1) < 1e-6
    expected_sigma = np.linalg.norm(jacobian @ basis[:rank].T / singular[:rank], axis=1)
    assert 0 < is_determinable.mean() < 1
    assert not np.isfinite(result.value[~is_determinable]).any()
    is_compared = is_determinable & (expected_sigma < 10 * scale)
    is_compared[get_kind_offsets(grid)[SensorKind.CURRENT_KA] :] = False
    np.testing.assert_allclose(result.sigma[is_compared], expected_sigma[is_compared], rtol=0.01, atol=1e-5)
    assert (np.abs(result.value - truth)[is_compared] <= 0.05 * expected_sigma[is_compared] + 1e-5).all()


def test_sigmas_are_calibrated_from_a_flat_start():
    errors = []
    for seed in range(10):
        generator, grid, sensors, is_closed, network, variables = create_case(seed)
        truth, index = network.linearize(variables)[0] * get_unit_scales(grid), np.arange(len(sensors))
        readings = truth[get_sensor_rows(grid, sensors, index)] + generator.normal(0, sensors.sigma)
        result = estimate_reference(grid, sensors, is_closed, index, readings)
        assert result.is_converged
        errors.append((result.value - truth)[result.sigma > 0] / result.sigma[result.sigma > 0])
    assert 0.62 < np.mean(np.abs(np.concatenate(errors)) < 1) < 0.74


def test_zero_injection_and_de_energized_bus():
    _, grid, sensors, is_closed, _, _ = create_case(3, [SensorKind.VOLTAGE_PU])
    grid = replace(grid, buses=replace(grid.buses, is_zero_injection=np.arange(BUS_COUNT) == 3))
    is_closed[grid.branches.to_bus_index == BUS_COUNT - 1] = False
    result = estimate_reference(grid, sensors, is_closed, np.arange(BUS_COUNT), np.ones(BUS_COUNT))
    assert result.bus_value[3, 2:] == pytest.approx([0, 0], abs=1e-3)
    np.testing.assert_array_equal(result.bus_value[-1], [0, np.nan, 0, 0])
    assert result.bus_value[0, 1] == pytest.approx(0, abs=1e-6)
    assert np.isnan(result.bus_value[4, 2])


def test_newest_usable_reading_is_selected():
    times = np.array([9, 10, 11, 4, 8, 9]) * 1_000_000
    readings = Readings(np.array([0, 0, 0, 1, 2, 2]), times, np.arange(6.0), np.array([0, 0, 0, 0, 0, 1]))
    sensor_index, value = select_newest_readings(readings, 10_000_000)
    assert (sensor_index.tolist(), value.tolist()) == ([0, 2], [1.0, 4.0])


@pytest.mark.parametrize("magnitude_step_pu", 10 ** np.arange(-9, -3, 0.5))
def test_a_measured_flow_is_determinable_when_its_loss_barely_determines_another(magnitude_step_pu):
    _, grid, sensors, is_closed, network, _ = create_case(0)
    branch = BUS_COUNT - 2  # It feeds the last bus, which has no other branch.
    near, far = grid.branches.from_bus_index[branch], grid.branches.to_bus_index[branch]
    variables = network.create_flat_start()
    variables[network.bus_node[far]] += magnitude_step_pu
    quantities = network.linearize(variables)[0]
    is_flow = (sensors.kind == SensorKind.P_FLOW_MW) & (sensors.element_index == branch)
    index = np.flatnonzero(is_flow | ((sensors.kind == SensorKind.VOLTAGE_PU) & (sensors.element_index == near)))
    readings = (quantities * get_unit_scales(grid))[get_sensor_rows(grid, sensors, index)]
    result = estimate_reference(grid, sensors, is_closed, index, readings, initial_voltage=quantities[:BUS_COUNT] + 0j)
    assert np.isfinite(result.branch_value[branch, [0, 2]]).all()
    assert np.isnan(result.bus_value[far, 1])
