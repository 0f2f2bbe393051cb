"""P11 at a bus whose ties another area publishes, when a live attempt ends before both areas agree exactly."""

import numpy as np
import pytest

from gridtwin.estimation.area import Area
from tests.estimation.support import assert_ties_agree, create_case, create_system, get_coverage


def estimate_with_tie_errors(monkeypatch, error_pu, is_outdated):
    """Each area's own values balance, with `error_pu` more at the to end of each tie than its neighbour has."""
    describe_solution = Area.describe_solution

    def describe_inexact_solution(area, tie_table):
        tables = area.tables
        ends = tables.tie_ends[tables.tie_ends % 2 == 1]
        ends = ends[tables.buses["zero_injection_weight"][tables.ends["bus"][ends]] == 0]
        tables.estimates[2 * (tables.flow_start + ends)] += error_pu
        np.add.at(tables.estimates, 2 * (tables.injection_start + tables.ends["bus"][ends]), error_pu)
        if is_outdated:
            tables.ends["change_age_us"][ends - 1], tables.ends["silence_us"][ends] = 0, 1
        describe_solution(area, tie_table)

    monkeypatch.setattr(Area, "describe_solution", describe_inexact_solution)
    system = create_system(300, 12)
    return system, create_case(system).estimate()


def test_small_errors_of_several_ties_do_not_add_up(monkeypatch):
    system, state = estimate_with_tie_errors(monkeypatch, 7e-4, is_outdated=False)
    assert_ties_agree(system, state)
    assert get_coverage(state) == 1


@pytest.mark.parametrize("is_outdated", [False, True])
def test_a_tie_with_a_large_error_is_withheld(monkeypatch, is_outdated):
    system, state = estimate_with_tie_errors(monkeypatch, 3e-3, is_outdated)
    assert_ties_agree(system, state)
    assert np.isnan(state.branches["value"][:, 2]).any()
