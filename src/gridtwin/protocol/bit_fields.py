"""Kernels for streams of bit fields, least significant bit first. A stream needs PADDING_SIZE bytes after it."""

from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros

from gridtwin.arrays import ByteArray
from gridtwin.intrinsics import load_word, store_word
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel

PADDING_SIZE = 7
"""A field is read with one load of 8 bytes."""

to_int64: Any = np.int64
"""Numba's `int` keeps an unsigned type, and mixing that with a signed one gives a float."""


@compile_leaf_kernel
def get_width(number: int) -> int:
    return int(64 - leading_zeros(to_int64(number)))


@compile_leaf_kernel
def read_field(data: ByteArray, position: int, width: int) -> int:
    """`position` is in bits, and `width` is at most 56."""
    return int(load_word(data, position >> 3) >> (position & 7) & (1 << width) - 1)


@compile_leaf_kernel
def write_field(data: ByteArray, position: int, carry: int, field: int, width: int) -> tuple[int, int]:
    """`carry` is the bits of the incomplete byte at `position`. Returns both for the next field."""
    word = carry | field << (position & 7)
    store_word(data, position >> 3, word)
    return position + width, word >> ((position & 7) + width & ~7)


@compile_inline_kernel
def add_signed_field(reference: int, field: int, width: int) -> int:
    """Return `reference` plus the two's complement in the lowest `width` bits of `field`, modulo 2**32."""
    sign = 1 << width >> 1
    return reference + (field & (1 << width) - 1 ^ sign) - sign & 0xFFFFFFFF
