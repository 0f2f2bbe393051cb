"""Checks a frame before kernels read it."""

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, NO_AGE_US, QUANTITY_DTYPE, Frame


def normalize_frame(frame: Frame | None, area: int, counts: tuple[int, int, int]) -> Frame:
    """Return `frame`, or an empty one for None. `counts` are the area's quantities, breakers and gateways."""
    if frame is None:
        frame = Frame(
            np.zeros(counts[0], QUANTITY_DTYPE),
            np.zeros(counts[1], BREAKER_EVIDENCE_DTYPE),
            np.zeros(0, EXCLUDED_DTYPE),
            np.full(counts[2], NO_AGE_US, np.int32),
        )
    lengths = (len(frame.quantities), len(frame.breakers), len(frame.gateway_age_us))
    if lengths != counts:
        raise InvalidInputError(
            f"the frame of {area=} has {lengths} quantities, breakers and gateways; expected {counts}"
        )
    # Kernels do not check these types.
    return Frame(
        np.ascontiguousarray(frame.quantities, QUANTITY_DTYPE),
        np.ascontiguousarray(frame.breakers, BREAKER_EVIDENCE_DTYPE),
        np.ascontiguousarray(frame.excluded, EXCLUDED_DTYPE),
        np.ascontiguousarray(frame.gateway_age_us, np.int32),
    )
