"""The measurement functions' derivatives against finite differences."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.network import breakers, layout, physics
from gridtwin.estimation.solver.structure import create_structure
from gridtwin.model.assembly import build_system
from gridtwin.simulator.placement import create_sensors
from tests.estimation.support import load_grid, replace_branches


@pytest.mark.parametrize("seed", range(3))
def test_jacobian_matches_finite_differences_in_every_branch_mode(seed):
    random = np.random.default_rng(seed)
    grid = load_grid("case118")
    count = len(grid.branches)
    scale = np.where(np.arange(count) % 6 == 0, 1e-4, 1.0)
    grid = replace_branches(
        grid,
        resistance_pu=grid.branches.resistance_pu * scale,
        reactance_pu=grid.branches.reactance_pu * scale,
        shift_deg=random.choice([0.0, 150.0, -3.0], count),
        from_conductance_pu=random.uniform(0, 0.01, count),
    )
    system = build_system(grid, create_sensors(grid, 2000, 10, seed), 2)
    tables = Estimator(system).get_area(0).tables
    reports = [layout.CLOSED, layout.OPEN, layout.UNREPORTED]
    tables.ends["report"] = random.choice(reports, len(tables.ends), p=[0.8, 0.1, 0.1])
    tables.ends["report"][tables.ends["tie_slot"] >= 0] = layout.CLOSED
    breakers.choose_positions(tables)
    breakers.assign_modes(tables, False)
    modes = {layout.MODE_ZERO, layout.MODE_SHUNT, layout.MODE_SERIES, layout.MODE_SHORT, layout.MODE_FREE}
    assert modes <= set(tables.ends["mode"].tolist())
    assert tables.link_start > tables.current_start
    structure = create_structure(tables, np.arange(len(tables.buses), dtype=np.int32), 0)
    tables.point[:] += random.normal(0, 0.05, tables.point.shape)
    physics.evaluate_rows(tables, structure, True)

    jacobian = np.zeros((structure.element_count, 2, len(structure.variable_slot), 2))
    elements = np.repeat(np.arange(structure.element_count), np.diff(structure.entry_start))
    for element, variable, block in zip(elements, structure.entry_variable, structure.jacobian, strict=True):
        jacobian[element, :, variable] += block.reshape(2, 2)
    for variable, slot in enumerate(structure.variable_slot):
        for part in range(2):
            values = []
            for step in (1e-6, -1e-6):
                tables.estimate_point[:] = tables.point
                tables.estimate_point[slot, part] += step
                physics.evaluate_rows(tables, structure, False)
                values.append(tables.estimates[: 2 * structure.element_count].copy())
            expected = (values[0] - values[1]) / 2e-6
            np.testing.assert_allclose(jacobian[:, :, variable, part].ravel(), expected, rtol=1e-6, atol=1e-6)
