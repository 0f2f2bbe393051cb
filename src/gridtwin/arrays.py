"""Array type aliases."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

FloatArray: TypeAlias = NDArray[np.float64]
ComplexArray: TypeAlias = NDArray[np.complex128]
BoolArray: TypeAlias = NDArray[np.bool_]
ByteArray: TypeAlias = NDArray[np.uint8]
IndexArray: TypeAlias = NDArray[np.int32]
Int64Array: TypeAlias = NDArray[np.int64]
TextArray: TypeAlias = NDArray[np.bytes_]
"""Fixed-width UTF-8 strings, which can be memory-mapped."""
RecordArray: TypeAlias = NDArray[Any]
"""An array with a structured dtype that the field's docstring names."""
