"""The updated factorization against dense least squares."""

import numpy as np

from gridtwin.estimation.solver import incremental
from gridtwin.estimation.solver.patterns import create_pattern

VARIABLE_COUNT = 40


def create_problem(random):
    variables = [[index] for index in range(VARIABLE_COUNT)]
    variables += [random.choice(VARIABLE_COUNT, random.integers(2, 12), replace=False) for _ in range(30)]
    entry_start = np.cumsum([0, *map(len, variables)]).astype(np.int32)
    pattern = create_pattern(entry_start, np.concatenate(variables).astype(np.int32), VARIABLE_COUNT)
    problem = incremental.allocate_problem(pattern)
    assert (pattern.signs < 0).any()
    for table in (problem.jacobian[:-8], problem.mismatches):
        table[:] = random.normal(size=len(table))
    problem.weights[:] = random.uniform(1, 100, len(problem.weights))
    return pattern, problem


def create_dense_jacobian(pattern, problem):
    jacobian = np.zeros((len(problem.is_changed), 2, VARIABLE_COUNT, 2))
    elements = np.repeat(np.arange(len(jacobian)), np.diff(pattern.entry_start))
    ranks = np.searchsorted(np.sort(pattern.slot_variable), pattern.entry_variable)
    jacobian[elements, :, ranks, :] = problem.jacobian[:-8].reshape(-1, 2, 2)
    return jacobian.reshape(-1, 2 * VARIABLE_COUNT)


def test_updates_give_the_dense_solution_and_covariances():
    random = np.random.default_rng(0)
    pattern, problem = create_problem(random)
    jacobian, variances = create_dense_jacobian(pattern, problem), np.zeros(len(problem.weights))
    for element in random.integers(VARIABLE_COUNT, len(problem.is_changed), 10):
        problem.weights[2 * element : 2 * element + 2] = 0.0, random.uniform(1, 1e4)
        problem.is_changed[element] = True
        squares = incremental.solve_problem(pattern, problem)
        gain = jacobian.T * problem.weights @ jacobian
        covariance = jacobian @ np.linalg.solve(gain, jacobian.T)
        residuals = problem.mismatches - covariance @ (problem.weights * problem.mismatches)
        incremental.compute_row_variances(pattern, problem, variances)
        np.testing.assert_allclose(problem.residuals, residuals, atol=1e-8)
        np.testing.assert_allclose(squares, problem.weights @ residuals**2)
        np.testing.assert_allclose(variances, covariance.diagonal())
        actual = incremental.compute_row_covariance(pattern, problem, 2 * int(element), 5)
        np.testing.assert_allclose(actual, covariance[2 * element, 5], atol=1e-12)
        expected = np.linalg.slogdet(gain)[1] - np.log(problem.weights[problem.weights > 0]).sum()
        np.testing.assert_allclose(incremental.compute_occam_term(pattern, problem), expected)
