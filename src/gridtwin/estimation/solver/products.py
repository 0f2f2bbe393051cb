"""The compiled entry to `sparse.multiply_covariance`. Python would interpret that helper."""

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation.compilation import compile_allocating
from gridtwin.estimation.network.layout import Structure
from gridtwin.estimation.solver.sparse import multiply_covariance


@compile_allocating
def _write_covariance_product(structure: Structure, row_factors: FloatArray, product: FloatArray) -> None:
    multiply_covariance(structure, row_factors, product)


def compute_covariance_product(structure: Structure, row_factors: FloatArray) -> FloatArray:
    """Return H G^-1 H' `row_factors`, with the whole grid's gain matrix G and the area's rows H."""
    product = np.zeros(len(row_factors))
    _write_covariance_product(structure, row_factors, product)
    return product
