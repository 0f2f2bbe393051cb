"""Elimination order and symbolic factorization for `incremental.py`.

An element with many entries would join all its variables in the gain matrix, and a few buses with 40 branches then make
the factor dense. Such an element gets a multiplier m instead: with the gain G of the other elements, the system

    [G    H' W] [x]   [g  ]
    [W H  -W  ] [m] = [W r]

has the same x. It is quasi-definite, so it has a factorization L S L' with signs S in any order.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array, eye_array
from scipy.sparse.linalg import splu

from gridtwin.arrays import FloatArray, IndexArray
from gridtwin.estimation.solver.structure import analyze_pattern, list_targets

MAX_ENTRY_COUNT = 7
"""A smaller element gains nothing from a multiplier."""


class Pattern(NamedTuple):
    """An element is a pair of rows, a variable a pair of unknowns, and an entry their block of the Jacobian."""

    slot_variable: IndexArray
    """The position of each of the caller's variables in the elimination order."""
    entry_start: IndexArray
    entry_variable: IndexArray
    multipliers: IndexArray
    """For each element, its multiplier, or else one of its variables."""
    column_entry_start: IndexArray
    column_entries: IndexArray
    """For each variable, its entries: (entry, element)."""
    pair_start: IndexArray
    pairs: IndexArray
    """For each column, the products of two entries of an element: (row entry, column entry, block, element)."""
    column_start: IndexArray
    block_row: IndexArray
    update_start: IndexArray
    updates: IndexArray
    """For each row, its blocks left of the diagonal: (block, column)."""
    target_start: IndexArray
    targets: IndexArray
    """For each block below the diagonal, the blocks of its products with itself and with those below it."""
    signs: FloatArray
    """For each column, -1 if it is a multiplier's, and otherwise 1."""


def create_pattern(entry_start: IndexArray, entry_slot: IndexArray, slot_count: int) -> Pattern:
    """Order the variables 0 to `slot_count` - 1. The Jacobian gets two more entries: I, and then -I."""
    sizes, identity = np.diff(entry_start), len(entry_slot)
    entry_element, wide = np.repeat(np.arange(len(sizes)), sizes), np.flatnonzero(sizes > MAX_ENTRY_COUNT)
    multipliers, variable_count = entry_slot[entry_start[:-1]], slot_count + len(wide)
    multipliers[wide] = np.arange(slot_count, variable_count)
    is_wide = sizes[entry_element] > MAX_ENTRY_COUNT
    narrow, split = np.flatnonzero(~is_wide), np.flatnonzero(is_wide)
    # The cliques of the matrix: each narrow element, each entry of a wide one with its multiplier, and each multiplier.
    clique_sizes = [np.zeros(1, np.int64), sizes[sizes <= MAX_ENTRY_COUNT], np.full(len(split), 2), np.ones_like(wide)]
    start = np.concatenate(clique_sizes).cumsum().astype(np.int32)
    split_entries = np.column_stack([split, np.full_like(split, identity)]).ravel()
    entries = np.concatenate([narrow, split_entries, np.full_like(wide, identity)])
    elements = np.concatenate([entry_element[narrow], entry_element[split].repeat(2), wide])
    slots = np.where(entries < identity, entry_slot[np.minimum(entries, identity - 1)], multipliers[elements])
    cliques = csr_array((np.ones(len(slots)), slots.copy(), start.copy()))
    # SuperLU supplies the minimum-degree order.
    gain = (cliques.T @ cliques + eye_array(variable_count)).tocsc()
    order = splu(gain, "MMD_AT_PLUS_A", 0.0, options={"SymmetricMode": True}).perm_c.astype(np.int32)
    variables, columns = order[slots], np.arange(variable_count + 1)
    _, pairs, *factor = analyze_pattern(start, variables, variable_count, variable_count)
    split_stop = len(narrow) + len(split_entries)
    pairs = pairs[(pairs[:, 0] != pairs[:, 1]) | (pairs[:, 0] < len(narrow)) | (pairs[:, 0] >= split_stop)]
    left, right, blocks = pairs[np.argsort(variables[pairs[:, 1]], kind="stable")].T
    sources = np.concatenate([np.arange(len(narrow)), np.arange(split_stop, len(entries))])
    sources = sources[np.argsort(variables[sources], kind="stable")]
    tables = (
        *(order[:slot_count], entry_start, order[entry_slot], order[multipliers]),
        np.searchsorted(variables[sources], columns),
        np.column_stack([entries[sources], elements[sources]]),
        np.searchsorted(variables[right], columns),
        np.column_stack([entries[left] + (left >= split_stop), entries[right], blocks, elements[right]]),
        *factor,
        *list_targets(factor[0], factor[1], variable_count),
    )
    signs = np.ones(variable_count)
    signs[order[slot_count:]] = -1.0
    # Unsigned indices spare the kernels the checks for negative ones.
    return Pattern._make([*(np.asarray(table, np.uint32).ravel() for table in tables), signs])
