"""Compiles or loads each kernel of a search. A search itself cannot run while signatures are recorded."""

from collections.abc import Mapping

import numpy as np

from gridtwin.estimation.alignment.warmup import load_alignment_kernels
from gridtwin.estimation.boundary.blocks import Boundary
from gridtwin.estimation.compilation import load_kernel
from gridtwin.estimation.explanations import changes, energization, model_errors, positions, protection, score
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.proposals import Priors, rank_local_hypotheses
from gridtwin.estimation.explanations.region import RegionBuilder
from gridtwin.estimation.network.corrections import set_own_corrections
from gridtwin.estimation.network.layout import CORRECTION_DTYPE, Tables
from gridtwin.estimation.parameters import CHANGE_PROFILES
from gridtwin.model.system import System


def load_search_kernels(system: System, area_evidence: Mapping[int, Evidence], tables: Tables) -> None:
    """`system` has two areas of one bus each, and `tables` are those of the first."""
    region = RegionBuilder(system, Boundary(system), np.ones(2, np.bool_)).get_region(0, 0)
    evidence, layout = region.gather_evidence(area_evidence), region.layout
    evidence.ends["impedance"] = evidence.ends["tap"] = evidence.readings["variance"] = 1
    evidence.readings["value"] = evidence.readings["sensor_sigma"] = evidence.readings["step_size"] = 1
    scorer = score.Scorer(region, evidence, 1.0)
    rows, values, flags, indices = scorer.measured, np.ones(2), np.ones(2, np.bool_), np.zeros(0, np.int64)
    assumptions = score.Assumptions(rows, rows, np.zeros(1, np.uint8), np.zeros(1))
    analysis = scorer.analyze(assumptions, scorer.solve(assumptions, np.ones((4, 2)), 1))
    rank_local_hypotheses(layout, Priors._make([rows, *[values] * 2, *[values[:1]] * 2, values, *[1.0] * 5]), analysis)
    scorer.compute_occam_term()
    scorer.compute_covariance(0, 0)
    sources = changes.Changes(region, evidence, rows[: len(evidence.readings)] > 0, flags).sources
    branches = evidence.ends, values, flags, np.zeros((1, 2), np.uint8)
    load_kernel(changes.list_steps, sources)
    load_kernel(changes.compute_change_variances, sources, np.zeros(0, changes.STEP_DTYPE), CHANGE_PROFILES[0])
    load_kernel(energization.label_components, layout.end_bus, flags, 2)
    load_kernel(model_errors.add_level_costs, layout, indices, (rows,) * 5, values, 1.0, values)
    load_kernel(positions.list_possible_positions, layout, (rows,) * 5, branches, flags, indices)
    load_kernel(positions.compute_position_ages_us, evidence.readings, 2, layout.end_bus)
    load_kernel(protection.compute_error_bounds, values, values, values)
    load_kernel(score.collect_start, layout, rows, rows, values, flags)
    load_alignment_kernels()
    set_own_corrections(tables, np.zeros(2, CORRECTION_DTYPE), np.zeros(1, np.complex128))
