"""The vectorized and blocked kernels against dense linear algebra."""

import numpy as np
import pytest

from gridtwin.estimation.boundary.blocks import BoundaryBlock
from gridtwin.estimation.boundary.fronts import Front, Workspace, eliminate_front, solve_front
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.network.layout import SIDE_COUNT
from gridtwin.estimation.solver.sparse import multiply_covariance
from gridtwin.structs import get_fields
from tests.estimation.support import create_case, create_system


def create_block(rows, readings):
    size = rows.shape[1]
    block = BoundaryBlock(np.arange(size // 2))
    block.information[:size] = rows.T @ readings
    block.information[block.side_length : -1], block.information[-1] = (rows.T @ rows)[np.triu_indices(size)], 1.0
    return block


def compute_covariance_product(structure, factors):
    product = np.zeros(len(factors))
    multiply_covariance(structure, factors, product)
    return product


def unpack_matrix(packed, size):
    matrix = np.zeros((size, size))
    matrix[np.triu_indices(size)] = packed
    return matrix + np.triu(matrix, 1).T


@pytest.mark.parametrize("retained_count", [0, 2, 4, 6, 8, 10, 44])
@pytest.mark.parametrize(
    ("count", "dependent"), [(0, []), (2, []), (4, [3]), (14, [0, 5, 13]), (70, []), (72, [33, 64])]
)
def test_a_front_gives_its_children_the_solution_and_covariance_of_a_dense_solve(count, dependent, retained_count):
    random, size = np.random.default_rng(count), max(count + retained_count, 2)
    retained_count, is_free = size - count, ~np.isin(np.arange(size), dependent)
    rows, readings = random.normal(size=(4 * size, size)), random.normal(size=4 * size)
    for column in dependent:
        rows[:, column] = rows[:, :column] @ random.normal(size=column)
    positions = [np.arange(size, dtype=np.int32), np.flatnonzero(np.arange(size) // 2 % 2 == 0).astype(np.int32)]
    rows[: size // 2, ~np.isin(np.arange(size), positions[1])] = rows[: size // 2 * bool(dependent)] = 0
    left = create_block(rows[size // 2 :], readings[size // 2 :])
    right = create_block(rows[: size // 2, positions[1]], readings[: size // 2])
    front, workspace = Front(1, *positions, count, size), Workspace(size)
    parent = BoundaryBlock(np.arange(retained_count // 2))
    for array in get_fields(workspace).values():
        array[:] = np.nan

    eliminate_front(front, left.information, right.information, 1e-6, workspace, parent.information)
    assert np.flatnonzero(front.inverses[:count] == 0).tolist() == dependent
    covariance = np.linalg.inv(unpack_matrix(parent.information[parent.side_length : -1], retained_count))
    right_hand_sides = parent.information[: parent.side_length].reshape(SIDE_COUNT, -1)
    parent.result[:] = np.concatenate(
        [(right_hand_sides @ covariance).ravel(), covariance[np.triu_indices(retained_count)]]
    )
    solve_front(front, parent.result, (True, True, True), workspace, left.result, right.result)

    expected = np.zeros((size, size))
    expected[np.ix_(is_free, is_free)] = np.linalg.inv(rows[:, is_free].T @ rows[:, is_free])
    for block, indices in zip((left, right), positions, strict=True):
        np.testing.assert_allclose(block.result[: len(indices)], (expected @ rows.T @ readings)[indices], atol=1e-9)
        covariance = unpack_matrix(block.result[block.side_length :], len(indices))
        np.testing.assert_allclose(covariance, expected[np.ix_(indices, indices)], atol=1e-9)
    probe = left.result[size : 2 * size]
    assert (np.abs(probe[dependent]) > 1).all()
    np.testing.assert_allclose(rows @ probe, 0, atol=1e-5)


def test_an_areas_variances_and_covariance_products_equal_those_of_a_dense_inverse():
    system = create_system(60, 1)
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    area = estimator.get_area(0)
    structure, row_count = area.solver.structure, 2 * area.solver.structure.element_count
    jacobian = np.zeros((structure.element_count, 2, len(structure.variable_slot), 2))
    elements = np.repeat(np.arange(structure.element_count), np.diff(structure.entry_start))
    np.add.at(jacobian, (elements, slice(None), structure.entry_variable), structure.jacobian.reshape(-1, 2, 2))
    jacobian, rows = jacobian.reshape(row_count, -1), area.tables.rows.copy_records()[:row_count]
    root = jacobian @ np.linalg.inv(np.linalg.qr(jacobian * np.sqrt(rows["weight"])[:, None], mode="r"))
    is_measured = rows["reading_weight"] > 0
    np.testing.assert_allclose(rows["variance"][is_measured], (root**2).sum(axis=1)[is_measured], rtol=1e-4)
    factors = np.zeros(len(area.tables.rows))
    factors[:row_count] = np.random.default_rng(0).normal(size=row_count) * is_measured
    expected = root @ (root.T @ factors[:row_count])
    product = compute_covariance_product(structure, factors)[:row_count]
    np.testing.assert_allclose(product, expected, atol=1e-4 * np.abs(expected).max())


def test_covariance_products_across_areas_have_the_rows_variances_on_their_diagonal():
    system = create_system(300, 4)
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    tables, structure = estimator.get_area(1).tables, estimator.get_area(1).solver.structure
    for index in np.flatnonzero(tables.rows["reading_weight"] > 0)[::7]:
        product = compute_covariance_product(structure, (np.arange(len(tables.rows)) == index).astype(np.float64))
        assert product[index] == pytest.approx(tables.rows["variance"][index], rel=1e-4)
