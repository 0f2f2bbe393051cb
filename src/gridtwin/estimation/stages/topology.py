"""The second stage: an area describes its components and ties, and adopts what all areas derive from those."""

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation.compilation import compile_stage
from gridtwin.estimation.measurements import steps
from gridtwin.estimation.network import breakers, corrections, dead_islands, islands, ties
from gridtwin.estimation.publication import relaxation
from gridtwin.estimation.stages.context import AreaContext


@compile_stage
def find_components(area: AreaContext) -> int:
    """Write the area's `components`, and return their number."""
    breakers.assign_modes(area.tables, True)
    return islands.summarize_components(area.tables, area.components)


@compile_stage
def apply_topology(
    area: AreaContext,
    island_table: RecordArray,
    first_island: int,
    tie_table: RecordArray,
    slots: ties.SlotDecisions,
    base: FloatArray,
    paths: RecordArray,
) -> tuple[bool, bool, bool]:
    """Return whether a tie's position calls for a search, whether a neighbour does, and whether a tie is corrected."""
    tables = area.tables
    is_undecided, is_woken = ties.apply_islands(tables, island_table[first_island:], area.components, tie_table, slots)
    dead_islands.dispute_live_outliers(tables, island_table[first_island:], tie_table, paths)
    relaxation.restore_ties(area.relaxation, tie_table)
    steps.discount_hidden_steps(tables, tie_table, -1)
    breakers.assign_modes(tables, False)
    ties.place_ghosts(tables, area.boundary_buses, area.block.variables, base)
    return is_undecided, is_woken, corrections.has_corrected_tie(tables)
