"""Products with an area's covariance, for callers in Python."""

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.estimation.network.layout import Structure
from gridtwin.estimation.solver.sparse import multiply_covariance


def compute_covariance_product(structure: Structure, row_factors: FloatArray) -> FloatArray:
    """Return H G^-1 H' `row_factors`, with the whole grid's gain matrix G and the area's rows H."""
    product = np.zeros(len(row_factors))
    multiply_covariance(structure, row_factors, product)
    return product
