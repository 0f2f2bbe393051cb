"""The batched substitution against a dense solve."""

import numpy as np
from scipy.sparse import csc_array, csr_array
from scipy.sparse.linalg import splu

from gridtwin.estimation.alignment.responses import BATCH_SIZE, create_network, solve_responses


def test_the_responses_equal_those_of_a_dense_solve():
    random, size, count = np.random.default_rng(0), 60, 2 * BATCH_SIZE + 5
    matrix, readings = (random.normal(size=(rows, size)) * (random.random((rows, size)) < 0.1) for rows in (size, 45))
    matrix += np.eye(size)[random.permutation(size)]  # Rows must be exchanged.
    sources, factor = random.uniform(1, 2, size), splu(csc_array(matrix), "MMD_AT_PLUS_A")
    network = create_network(factor, csr_array(readings), csr_array(readings[:count]), sources)
    responses, own_injections = np.zeros((count, len(readings)), np.float32), np.zeros(count)
    for start, stop in ((0, 20), (20, count)):
        solve_responses(network, start, stop, responses, own_injections)
    expected = (readings @ np.linalg.solve(matrix, np.diag(sources)[:, :count])).T
    np.testing.assert_allclose(responses, expected, rtol=1e-6, atol=1e-9)
    np.testing.assert_allclose(own_injections, expected.diagonal(), atol=1e-9)
