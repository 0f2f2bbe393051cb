"""Compiles or loads this package's kernels."""

from functools import cache

import numpy as np

from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, QUANTITY_DTYPE
from gridtwin.model.state import create_unknown_state
from gridtwin.topology import assumptions, contraction, frames, layout, regions, states
from gridtwin.topology.positions import Readings, StateTables


@cache
def warm_up_kernels() -> None:
    dtypes = (
        *(layout.GROUP_DTYPE, layout.NODE_DTYPE, layout.LINK_DTYPE, layout.SWITCH_DTYPE),
        *(layout.TERMINAL_DTYPE, layout.SECTION_DTYPE, np.int32, np.int32, np.int32, np.int32, np.bool_, np.uint8),
    )
    tables, scratch = layout.AreaTables._make(np.zeros(0, dtype) for dtype in dtypes), layout.create_scratch(1)
    readings = Readings(np.zeros(0, QUANTITY_DTYPE), np.zeros(0, BREAKER_EVIDENCE_DTYPE), 0.0, 0)
    empty, needs = create_unknown_state(0, 0, 0), np.zeros(0, np.uint8)
    state = StateTables(empty.buses, empty.energized, empty.branches, empty.breakers)
    memory, edges = np.zeros(0, layout.INJECTION_DTYPE), np.zeros(0, regions.EDGE_DTYPE)
    buses, ties = np.zeros(0, regions.BUS_DTYPE), np.zeros(0, regions.TIE_DTYPE)
    frames.reduce_frame(tables, scratch, *readings[:2], *readings[:2], needs)
    states.expand_state(tables, scratch, readings, state, state, memory, np.zeros(0, np.bool_), needs)
    assumptions.find_refuted_openings(tables, scratch, readings, needs)
    assumptions.review_switchyards(tables, scratch, readings, readings.reports, needs, state)
    regions.find_regions(edges, buses, readings.quantities, state, ties)
    regions.withhold_unproven_outages(edges, buses, state)
    contraction.list_published_needs(tables, scratch, state, needs)
    contraction.contract_state(tables, scratch, state, state, readings.reports, readings.reports)
    contraction.derive_injections(*tables[:5], tables.has_bay, state, memory)
