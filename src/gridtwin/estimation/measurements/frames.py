"""Checks a frame before kernels read it."""

import operator

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.estimation.compilation import compile_entry
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, NO_AGE_US, QUANTITY_DTYPE, Frame

_DTYPES = QUANTITY_DTYPE, BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, np.dtype(np.int32)
_STRIDES = tuple((dtype.itemsize,) for dtype in _DTYPES)


def normalize_frame(frame: Frame | None, area: int, counts: tuple[int, int, int], sensors: range) -> Frame:
    """Return `frame`, or an empty one for None. Kernels check neither its types nor its indices.

    `counts` are the area's quantities, breakers and gateways, and `sensors` the indices of its sensors.
    """
    if frame is None:
        frame = Frame(
            np.zeros(counts[0], QUANTITY_DTYPE),
            np.zeros(counts[1], BREAKER_EVIDENCE_DTYPE),
            np.zeros(0, EXCLUDED_DTYPE),
            np.full(counts[2], NO_AGE_US, np.int32),
        )
    quantities, breakers, excluded, ages_us = tables = (
        frame.quantities,
        frame.breakers,
        frame.excluded,
        frame.gateway_age_us,
    )
    lengths = len(quantities), len(breakers), len(ages_us)
    if lengths != counts:
        raise InvalidInputError(
            f"the frame of {area=} has {lengths} quantities, breakers and gateways; expected {counts}"
        )
    has_dtypes = all(map(operator.is_, (quantities.dtype, breakers.dtype, excluded.dtype, ages_us.dtype), _DTYPES))
    if not (has_dtypes and (quantities.strides, breakers.strides, excluded.strides, ages_us.strides) == _STRIDES):
        for table, dtype in zip(tables, _DTYPES, strict=True):
            if table.ndim != 1 or table.dtype.names != dtype.names:  # NumPy converts fields by position.
                raise InvalidInputError(
                    f"the frame of {area=} has a table of shape={table.shape} and dtype={table.dtype}; "
                    f"expected one dimension and {dtype}"
                )
        frame = Frame(*map(np.ascontiguousarray, tables, _DTYPES))  # type: ignore[arg-type]
    if len(frame.excluded) and not _are_sensors_in_range(frame.excluded, sensors.start, sensors.stop):
        raise InvalidInputError(
            f"the frame of {area=} excludes sensor_index={frame.excluded['sensor_index']}; expected {sensors}"
        )
    return frame


@compile_entry
def _are_sensors_in_range(excluded: RecordArray, start: int, stop: int) -> bool:
    is_in_range = True
    for item in excluded:
        is_in_range &= start <= item.sensor_index < stop
    return is_in_range
