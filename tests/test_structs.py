"""Python and kernels see the same fields of a struct."""

import copy
from typing import Final

import numba
import numpy as np
import pytest

from gridtwin.arrays import FloatArray
from gridtwin.structs import Struct, define_struct


@define_struct
class Accumulator(Struct):
    scale: Final[float]
    values: FloatArray
    total: float = 0.0
    has_total: bool = False
    call_count: int = 0


@define_struct
class Group(Struct):
    first: Accumulator
    second: Accumulator


@numba.njit
def add_values(group):
    group.first.call_count += 1
    for member in (group.first, group.second):
        member.total += member.scale * member.values[:, 1].sum()
        member.has_total = True
        member.values[-1, 0] = 7.0


def create_group():
    return Group(Accumulator(2.0, np.ones((3, 2))), Accumulator(-1.0, np.ones((5, 2)), total=0.5))


def test_a_kernel_reads_and_writes_the_fields_of_nested_structs():
    group = create_group()
    add_values(group)
    assert [(item.total, item.has_total, item.call_count) for item in (group.first, group.second)] == [
        (6, True, 1),
        (-4.5, True, 0),
    ]
    assert group.second.values[4, 0] == 7


def test_a_kernel_sees_a_replaced_array():
    group = create_group()
    group.first.values = np.ones((10, 2))
    add_values(group)
    assert group.first.total == 20


def test_a_copy_is_refused_because_it_would_share_the_arrays():
    with pytest.raises(TypeError, match="addresses"):
        copy.deepcopy(create_group())


@pytest.mark.parametrize("values", [np.ones((3, 2), np.float32), np.ones((3, 4)), np.ones((6, 2))[::2]])
def test_an_array_that_kernels_would_misread_is_refused(values):
    with pytest.raises(TypeError, match="values has"):
        create_group().first.values = values


def test_a_kernel_cannot_assign_a_constant():
    def set_scale(accumulator):
        accumulator.scale = 1.0

    with pytest.raises(TypeError, match="scale"):
        numba.njit(set_scale)(create_group().first)
