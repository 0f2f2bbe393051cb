"""The last steps before an area's state is published. They feed nothing back into the estimate.

See journal/final-checks.md.
"""

import numpy as np

from gridtwin.arrays import ByteArray, IndexArray, Int64Array, RecordArray
from gridtwin.estimation.checkpoints import Section, encode_section, read_section, read_status_doubts
from gridtwin.estimation.compilation import compile_stage
from gridtwin.estimation.network.layout import StateTables, Tables
from gridtwin.estimation.publication import confirmation
from gridtwin.estimation.publication.border_paths import describe_pockets
from gridtwin.estimation.publication.cells import CellIndex, create_cell_index, find_oldest_ages
from gridtwin.estimation.publication.confirmation import ConfirmationHistory
from gridtwin.estimation.publication.inferred_openings import OPENING_DTYPE, withhold_new_openings
from gridtwin.estimation.publication.label_rules import check_labels
from gridtwin.estimation.publication.overdue_searches import SearchWaits, clear_buses, withhold_overdue_values
from gridtwin.estimation.publication.status_latch import StatusLatches, withhold_doubted_reports
from gridtwin.estimation.publication.supply_paths import withhold_unsupported_energization
from gridtwin.estimation.publication.unchecked import flag_unchecked_values
from gridtwin.estimation.publication.unmeasured_outages import withhold_unmeasured_outages
from gridtwin.model.catalog import list_element_keys
from gridtwin.model.state import State
from gridtwin.model.system import System
from gridtwin.structs import Struct, define_struct


@define_struct
class FinalChecks(Struct):
    unfounded_count: int
    """The values that have ever broken a label rule. Each is a fault of an earlier stage."""
    waits: SearchWaits
    _tables: Tables
    _paths: RecordArray
    _cells: CellIndex
    _ages_us: IndexArray
    _nearer_ages_us: IndexArray
    _is_isolated: IndexArray
    _confirmation: ConfirmationHistory
    _latches: StatusLatches
    _openings: RecordArray
    _widens_sigmas: bool

    def __init__(
        self, system: System, area: int, tables: Tables, paths: RecordArray, max_age_us: int, widens_sigmas: bool
    ) -> None:
        """`paths` (PATH_DTYPE) is the worker's. `max_age_us` is the greatest age at which any reading is evidence."""
        self._paths = paths
        partition, self._tables, self._widens_sigmas = system.partition, tables, widens_sigmas
        starts = {"bus": partition.bus_start, "branch": partition.branch_start, "breaker": partition.breaker_start}
        self._keys = {kind: list_element_keys(system, kind, slice(*starts[kind][area : area + 2])) for kind in starts}
        far_slots = tables.ends["tie_slot"][1::2][: len(self._keys["branch"])]
        self._cells = create_cell_index(system, range(area, area + 1), max_age_us, far_slots)
        self._ages_us, self._nearer_ages_us, self._is_isolated = np.zeros((3, tables.own_count), np.int32)
        self._gateway_count = int(partition.gateway_start[area + 1] - partition.gateway_start[area])
        self.clear_history()

    def clear_history(self) -> None:
        self._confirmation = ConfirmationHistory(self._cells, self._keys["bus"], self._keys["branch"])
        self._latches = StatusLatches(self._keys["breaker"])
        self._openings = np.zeros(len(self._tables.branches), OPENING_DTYPE)
        self.waits = SearchWaits(self._tables, self._gateway_count)

    def end_handover(self) -> None:
        """Stop holding the sigmas of the state that `adopt_values` got."""
        self._confirmation.adopted_sigmas = np.zeros(0)

    def encode_sections(self) -> bytes:
        values, statuses = self._confirmation.encode_doubts(), self._latches.encode_doubts()
        return encode_section(Section.UNCONFIRMED_VALUES, values) + encode_section(Section.STATUS_DOUBTS, statuses)

    def load_status_doubts(self, checkpoint: bytes, breaker_keys: Int64Array | None) -> None:
        """`breaker_keys` are for an area of an excerpt."""
        keys = self._keys["breaker"] if breaker_keys is None else breaker_keys
        self._latches.load_doubts(read_status_doubts(checkpoint), keys)

    def adopt_values(self, state: State | None, checkpoint: bytes, as_of_us: int) -> None:
        """Continue from the version of `as_of_us`, which another worker or model has published."""
        self._confirmation.adopt_history(state, read_section(checkpoint, Section.UNCONFIRMED_VALUES), as_of_us)
        if state is not None:
            self.waits.adopt_state(state, as_of_us)


@compile_stage
def describe_paths(
    checks: FinalChecks, reports: RecordArray, gateway_status: ByteArray, gateway_age_us: IndexArray, is_live: bool
) -> None:
    """Write the area's rows of the worker's `paths`, before the exchange of topology."""
    latches = checks._latches.latches
    describe_pockets(checks._tables, reports, latches, gateway_status, gateway_age_us, is_live, checks._paths)


@compile_stage
def check_state(
    checks: FinalChecks,
    state: StateTables,
    settings: RecordArray,
    frame: tuple[RecordArray, RecordArray],
    tie_table: RecordArray,
    as_of_us: int,
    is_live: bool,
    is_grid_silent: bool,
) -> None:
    """Change `state` and its `settings` in place. `frame` is the unfiltered quantities, all of them, and breakers."""
    (buses, energized, branches, breakers), (quantities, reports), ages_us = state, frame, checks._ages_us
    find_oldest_ages(checks._cells, quantities, checks._nearer_ages_us, ages_us)
    flag_unchecked_values(checks._tables, tie_table, ages_us, energized, breakers)
    withhold_doubted_reports(checks._latches, checks._tables, state, tie_table, ages_us, as_of_us)
    if is_live and checks._widens_sigmas:
        withhold_new_openings(checks._tables, checks._openings, state, as_of_us, checks.waits.searched_at_us)
    checks.unfounded_count += check_labels(checks._cells, state, settings, quantities, reports, tie_table)
    withhold_unsupported_energization(
        checks._tables, tie_table, checks._paths, is_grid_silent, state, checks._nearer_ages_us, checks._is_isolated
    )
    withhold_unmeasured_outages(checks._tables, tie_table, checks._paths, state)
    if checks._widens_sigmas:
        if is_live:
            clear_buses(checks.waits, tie_table, buses, checks._confirmation.search_waits_us)
            confirmation.cover_history(checks._confirmation, quantities, buses, branches, ages_us, as_of_us)
        confirmation.cover_own_readings(checks._cells, quantities, buses, branches)
        if is_live:
            withhold_overdue_values(checks.waits, state)
