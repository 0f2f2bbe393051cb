"""Derives the terms of the branch equations from nominal parameters and estimated corrections."""

import numpy as np

from gridtwin.arrays import ComplexArray, IndexArray, RecordArray
from gridtwin.columns import Table
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_helper
from gridtwin.estimation.network.layout import Tables


@compile_helper
def set_branch_terms(ends: Table, branches: Table, index: int) -> None:
    branch, first, second = branches[index], ends[2 * index], ends[2 * index + 1]
    impedance = branch.nominal_impedance + branch.applied.impedance
    tap = branch.nominal_tap * (1 + branch.applied.tap)
    from_shunt, to_shunt = branch.from_shunt + branch.applied.charging.conjugate(), branch.to_shunt
    series, square = 0j if branch.is_short else 1 / impedance, abs(tap) ** 2
    branch.impedance, branch.total_shunt = impedance, (from_shunt + to_shunt).conjugate()
    first.self_term, second.self_term = ((series + from_shunt) / square).conjugate(), (series + to_shunt).conjugate()
    first.mutual_term, second.mutual_term = (-series / tap.conjugate()).conjugate(), (-series / tap).conjugate()
    first.open_term = ((from_shunt + to_shunt / (1 + impedance * to_shunt)) / square).conjugate()
    second.open_term = (to_shunt + from_shunt / (1 + impedance * from_shunt)).conjugate()
    first.drop_slope, second.drop_slope = -impedance * tap.conjugate(), -impedance * tap
    first.drop_offset, second.drop_offset = (1 + impedance * from_shunt) / tap, (1 + impedance * to_shunt) * tap


@compile_entry
def set_all_branch_terms(ends: RecordArray, branches: RecordArray) -> None:
    for index in range(len(branches)):
        set_branch_terms(ends, branches, index)


@compile_entry
def update_branch_terms(tables: Tables) -> None:
    """Call this after changing nominal parameters."""
    for index in range(len(tables.branches)):
        set_branch_terms(tables.ends, tables.branches, index)


@compile_helper
def is_correction_set(correction: RecordArray) -> bool:
    return bool(correction["impedance"] != 0 or correction["tap"] != 0 or correction["charging"] != 0)


@compile_helper
def copy_correction(source: RecordArray, target: RecordArray) -> None:
    target["impedance"], target["tap"], target["charging"] = source["impedance"], source["tap"], source["charging"]


@compile_helper
def apply_correction(tables: Tables, index: int, correction: RecordArray) -> None:
    applied = tables.branches[index].applied
    if is_correction_set(correction) or is_correction_set(applied):
        copy_correction(correction, applied)
        set_branch_terms(tables.ends, tables.branches, index)


@compile_allocating
def list_corrected_ties(tables: Tables, own_branch_count: int) -> IndexArray:
    ties, count = np.empty(len(tables.tie_ends), np.int32), 0
    for index in tables.tie_ends:
        if index // 2 < own_branch_count and is_correction_set(tables.branches[index // 2].applied):
            ties[count], count = index // 2, count + 1
    return ties[:count]


@compile_entry
def set_own_corrections(tables: Tables, corrections: RecordArray, shunt_corrections: ComplexArray) -> None:
    """Adopt the area's estimates for each end's branch. That of a tie applies once both areas have agreed on one."""
    for index in range(len(tables.ends)):
        if tables.ends[index].is_own:
            branch = tables.branches[index // 2]
            copy_correction(corrections[index], branch.estimated)
            if not branch.is_tie:
                apply_correction(tables, index // 2, corrections[index])
    for index in range(tables.own_count):
        bus = tables.buses[index]
        bus.shunt = bus.nominal_shunt + shunt_corrections[index]


@compile_entry
def has_corrected_tie(tables: Tables) -> bool:
    is_found = False
    for index in tables.tie_ends:
        is_found |= is_correction_set(tables.branches[index // 2].applied)
    return is_found
