"""The last steps before an area's state is published. They feed nothing back into the estimate.

See journal/final-checks.md.
"""

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.estimation.checkpoints import Section, encode_section, read_section, read_status_doubts
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.publication.cells import HOP_COUNT, create_cell_index, find_oldest_ages
from gridtwin.estimation.publication.confirmation import ConfirmationHistory, cover_own_readings
from gridtwin.estimation.publication.label_rules import enforce_label_rules
from gridtwin.estimation.publication.status_latch import StatusLatches
from gridtwin.estimation.publication.unchecked import flag_unchecked_values
from gridtwin.model.catalog import list_element_keys
from gridtwin.model.frame import Frame
from gridtwin.model.state import State
from gridtwin.model.system import System


class FinalChecks:
    def __init__(self, system: System, area: int, tables: Tables, max_age_us: int) -> None:
        """`max_age_us` is the greatest age at which any reading of the grid is evidence."""
        partition, self._tables = system.partition, tables
        starts = {"bus": partition.bus_start, "branch": partition.branch_start, "breaker": partition.breaker_start}
        self._keys = {kind: list_element_keys(system, kind, slice(*starts[kind][area : area + 2])) for kind in starts}
        far_slots = tables.ends["tie_slot"][1::2][: len(self._keys["branch"])]
        self._cells = create_cell_index(system, range(area, area + 1), max_age_us, far_slots)
        self._ages_us = np.zeros((HOP_COUNT + 1, tables.own_count), np.int32)
        self.unfounded_count = 0
        """The values that have ever broken a label rule. Each is a fault of an earlier stage."""
        self.clear_history()

    def clear_history(self) -> None:
        self._confirmation = ConfirmationHistory(self._cells, self._keys["bus"], self._keys["branch"])
        self._latches = StatusLatches(self._keys["breaker"])

    def check_labels(self, state: State, frame: Frame, tie_table: RecordArray, as_of_us: int) -> None:
        """Change `state` in place. `frame` is unfiltered, and has the quantities of the settings."""
        find_oldest_ages(self._cells, frame.quantities, self._ages_us)
        flag_unchecked_values(self._tables, tie_table, self._ages_us[HOP_COUNT], state.energized, state.breakers)
        self._latches.withhold_doubted_reports(self._tables, state, tie_table, self._ages_us[HOP_COUNT], as_of_us)
        self.unfounded_count += enforce_label_rules(self._cells, state, frame.quantities, frame.breakers, tie_table)

    def widen_sigmas(self, state: State, frame: Frame, as_of_us: int, is_live: bool) -> None:
        """Call this after `check_labels`."""
        if is_live:
            self._confirmation.widen_sigmas(state, frame.quantities, self._ages_us[HOP_COUNT], as_of_us)
        cover_own_readings(self._cells, frame.quantities, state.buses, state.branches)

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
