"""Compiles or loads the what-if's kernels."""

import numpy as np

from gridtwin.contingency.actions import Outage
from gridtwin.contingency.cascade import run_cascade, solve_base_case
from gridtwin.contingency.case import Case
from gridtwin.contingency.hints import Hints
from gridtwin.contingency.merging import contract_switches
from gridtwin.contingency.network import Network
from gridtwin.contingency.newton import undo_divergence
from gridtwin.contingency.nodes import ModelNodes
from gridtwin.contingency.security.analysis import SecurityAnalysis
from gridtwin.model.grid import Branches, Buses, Generators, Grid, Substations
from gridtwin.model.state import create_unknown_state
from gridtwin.model.tables import create_filled_table


def warm_up_kernels() -> None:
    """Simulate one generator that supplies one load over one line."""
    branches = create_filled_table(Branches, 1, to_bus_index=1, reactance_pu=0.1, ratio=1, rating_mva=100)
    generators = create_filled_table(Generators, 1, max_p_mw=100, voltage_setpoint_pu=1, is_in_service=True)
    grid = Grid(
        100.0,
        create_filled_table(Buses, 2, max_voltage_pu=2),
        branches,
        generators,
        create_filled_table(Substations, 0),
    )
    is_closed, load_mva, start = np.ones((2, 1), np.bool_), np.array([0, 50 + 0j]), np.ones(2, np.complex128)
    nodes, state = ModelNodes.create_identity(grid), create_unknown_state(2, 1, 0)
    # The two modes use factors of different precision.
    for network in (
        Network(grid, is_closed, "ac", nodes.is_internal),
        Network(grid, is_closed, "dc", nodes.is_internal),
    ):
        unit_columns = (
            np.zeros(1, np.int8),
            np.zeros(1, np.int8),
            np.ones(1, np.bool_),
            np.full(1, np.nan),
            np.zeros(1),
        )
        offsets = np.zeros((2, 1), np.complex128), np.zeros(2), np.zeros(1), np.zeros(2)
        case = Case(grid, is_closed, load_mva, generators, start, network, *unit_columns, *offsets, nodes)
        base, hints = solve_base_case(case, np.zeros((2, 1), np.complex128)), Hints()
        for hints.is_frozen in (False, True):
            next(run_cascade(base, Outage(end_positions={(0, 0): False}), hints))
        if network.mode == "ac":
            SecurityAnalysis(base, is_closed[:, 0], is_closed[0]).analyze_outages([0])
    contract_switches(network.ends, np.zeros(1, np.int32), np.zeros(2, np.bool_), state.buses, state.energized)
    undo_divergence(np.zeros(2, np.int32), np.ones(1, np.bool_), start, np.zeros((2, 2)), start, np.zeros(2))
