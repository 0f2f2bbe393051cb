"""What an estimator does before its first attempt, and what it keeps after a reset."""

from unittest.mock import Mock

import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.estimation.solver import sparse, structure_cache
from gridtwin.model.sensors import SensorKind
from tests.estimation.support import create_case


def count_calls(monkeypatch, module, name):
    mock = Mock(wraps=getattr(module, name))
    monkeypatch.setattr(module, name, mock)
    return mock


@pytest.mark.usefixtures("interpreted_stages")
def test_a_prepared_and_adopted_area_needs_no_new_structure_and_one_isolated_solve(small_system, monkeypatch):
    case, area_count = create_case(small_system), small_system.partition.area_count
    frames, estimator = case.get_frames(), Estimator(small_system)
    estimator.prepare(range(area_count))
    for area, state in enumerate(case.split_state(case.estimate())):
        estimator.adopt(area, state)
    create_structure = count_calls(monkeypatch, structure_cache, "create_structure")
    factorize_gain = count_calls(monkeypatch, sparse, "factorize_gain")
    estimate_frames(small_system, frames, case.as_of_us, estimator, is_live=True)
    assert create_structure.call_count == 0
    assert factorize_gain.call_count < 3 * area_count


def test_a_reset_releases_the_structures_of_earlier_estimates(small_system):
    estimator = Estimator(small_system)
    for first_branch in range(0, 40, 10):
        case = create_case(small_system)
        kinds = [SensorKind.BREAKER, SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR]
        case.is_present[case.find_sensors(kinds, range(first_branch, first_branch + 10))] = False
        estimate_frames(small_system, case.get_frames(), case.as_of_us, estimator)
        estimator.reset()
    areas = map(estimator.get_area, range(small_system.partition.area_count))
    assert max(len(area._structures._structures) for area in areas) == structure_cache.RETAINED_STRUCTURE_COUNT
