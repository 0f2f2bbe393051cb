"""How the voltages of one cascade answered each switching, as the start for the same switching in its variants.

A start only saves iterations: a solution is accepted on its own mismatch, and a divergence is repeated without it.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import ByteArray, ComplexArray, FloatArray, IndexArray
from gridtwin.contingency.newton import HELD, REGULATED, Problem
from gridtwin.jit import compile_leaf_kernel

MAX_HINT_BYTES = 64 << 20
MAX_CHANGE = 0.5
"""The largest relative change of a voltage in a hint. A larger one could lead to another solution."""


class Hint(NamedTuple):
    change: NDArray[np.complex64]
    """Each node's solved voltage over its start, minus 1."""
    references: IndexArray
    slack: FloatArray
    """In the island of each of `references`."""

    def move_voltages(self, start: ComplexArray, problem: Problem) -> ComplexArray:
        """The magnitudes and angles that `problem` fixes keep their start."""
        voltage = np.empty_like(start)
        _apply_change(start, self.change, problem.flags, voltage)
        return voltage


@dataclass
class Hints:
    is_frozen: bool = False
    """Set it before cascades share the hints, so that no result depends on their order."""
    _items: dict[Hashable, Hint] = field(default_factory=dict)

    def find_hint(self, key: Hashable) -> Hint | None:
        return self._items.get(key) if self.is_frozen else None

    def record_hint(
        self, key: Hashable, start: ComplexArray, voltage: ComplexArray, references: IndexArray, slack: FloatArray
    ) -> None:
        if not self.is_frozen and len(self._items) * 8 * len(start) < MAX_HINT_BYTES:
            change = np.empty(len(start), np.complex64)
            if _measure_change(start, voltage, change):
                self._items[key] = Hint(change, references, slack)


@compile_leaf_kernel
def _measure_change(start: ComplexArray, voltage: ComplexArray, change: NDArray[np.complex64]) -> bool:
    """Return whether no `change` exceeds MAX_CHANGE. It is 0 at a de-energized node."""
    excess_count = 0
    for node in range(len(start)):
        scale = 1 / max(start[node].real ** 2 + start[node].imag ** 2, 1e-12)
        value = (voltage[node] - start[node]) * start[node].conjugate() * scale
        change[node] = value
        excess_count += value.real**2 + value.imag**2 > MAX_CHANGE**2
    return excess_count == 0


@compile_leaf_kernel
def _apply_change(start: ComplexArray, change: NDArray[np.complex64], flags: ByteArray, voltage: ComplexArray) -> None:
    for node in range(len(start)):
        ratio = 1.0 if flags[node] & HELD else 1 + np.complex128(change[node])
        if flags[node] & REGULATED:
            ratio *= 1 / math.sqrt(ratio.real**2 + ratio.imag**2)
        voltage[node] = start[node] * ratio
