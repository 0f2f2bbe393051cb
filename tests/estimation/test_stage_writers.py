"""Which stage may change which part of an area, and what holds after an attempt."""

from collections import defaultdict

import numpy as np
import pytest

from gridtwin.columns import Columns
from gridtwin.estimation.area import Area
from gridtwin.estimation.network import layout
from gridtwin.estimation.stages.solving import Solver
from gridtwin.structs import get_fields
from tests.estimation.timeline import LOADS, Timeline, create_ring_system, run_faults

STAGES = {
    "loading": [(Area, "load_frame"), (Area, "advance_search"), (Area, "spread_restorations")],
    "topology": [(Area, "describe_topology"), (Area, "apply_topology")],
    "solving": [
        (Solver, name) for name in ("condense_model", "review_solution", "describe_solution", "explain_residuals")
    ],
    "labelling": [(Area, "create_state")],
    "reading": [(Area, "create_checkpoint"), (Area, "collect_evidence")],
}
WRITERS = {
    "inputs": {"loading"},
    "operations": {"loading"},
    "bursts": {"loading"},
    "failures": {"loading"},
    "start": {"loading", "labelling"},
    "start.needs_screening": {"loading", "solving", "labelling"},
    "progress": {"solving"},
    "progress.has_failed": {"loading", "solving"},
    "progress.residual_score": {"loading", "solving"},
    "progress.untested_us": {"loading", "solving"},
    "progress.needs_retest": {"solving", "labelling"},
    "block": {"solving"},
    "states": {"labelling"},
    "tables.trends": {"labelling"},
    "tables.steps": {"loading"},
    "tables.facts": {"loading", "labelling"},
    "tables.variance_basis": {"solving"},
    "tables.values": {"loading", "solving"},
    "tables.estimates": {"loading", "solving"},
    "tables.rows": {"loading", "topology", "solving"},
}
"""By struct or field. Any stage except "reading" may change the other tables."""


def copy_fields(context):
    structs = {name: getattr(context, name) for name in {key.partition(".")[0] for key in WRITERS}}
    return {
        f"{name}.{field}": np.asarray(value.buffer if isinstance(value, Columns) else value).tobytes()
        for name, struct in structs.items()
        for field, value in get_fields(struct).items()
        if isinstance(value, np.ndarray | Columns | int | float) and "quantity_map" not in field
    }


def check_invariants(area):
    tables, structure = area.tables, area.solver.structure
    rows, modes = tables.rows.copy_records()[: 2 * tables.link_start], tables.ends["mode"].reshape(-1, 2)
    is_used = rows["weight"] > 0
    assert (rows["verdict"][is_used & (rows["reading_weight"] > 0)] == layout.ACCEPTED).all()
    assert np.isfinite(rows["variance"][is_used]).all()
    assert np.isfinite(tables.estimate_point).all()
    assert structure.element_count - tables.link_start == np.count_nonzero(tables.flow_source == layout.FLOW_OWN)
    is_coupled = np.isin(modes, (layout.MODE_SERIES, layout.MODE_SHORT)).any(axis=1)
    assert (tables.branches["modelled"][is_coupled] == layout.BOTH_CLOSED).all()
    assert not (tables.buses["is_solved"] & (tables.buses["energization"] == layout.DEAD))[: tables.own_count].any()
    assert area.progress.is_unsettled or not area.progress.has_suspicious_rows


@pytest.mark.parametrize("scanned_buses", [(), LOADS])
def test_each_stage_changes_only_its_own_fields_and_keeps_the_invariants(scanned_buses, monkeypatch):
    writers, active = defaultdict(set), []

    def observe_stage(stage, method):
        def run_observed(owner, *arguments):
            if active:
                return method(owner, *arguments)
            context = owner.context if isinstance(owner, Area) else owner._area
            before = copy_fields(context)
            active.append(stage)
            result = method(owner, *arguments)
            active.pop()
            for name, content in copy_fields(context).items():
                writers[name] |= {stage} if content != before[name] else set()
            if stage == "labelling" and context.inputs.has_frame:
                check_invariants(owner)
            return result

        return run_observed

    for stage, methods in STAGES.items():
        for owner, name in methods:
            monkeypatch.setattr(owner, name, observe_stage(stage, getattr(owner, name)))
    run_faults(Timeline(create_ring_system(3, scanned_buses=scanned_buses)))
    for name, stages in writers.items():
        assert stages <= WRITERS.get(name, WRITERS.get(name.partition(".")[0], STAGES.keys() - {"reading"})), name
    assert writers["inputs.as_of_us"] == {"loading"}
    assert writers["tables.trends"] == {"labelling"}
