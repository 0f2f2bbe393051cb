"""Which areas a conclusion wakes, and when."""

from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.estimation.explanations.hypotheses import Hypothesis, Kind
from gridtwin.estimation.explanations.wakes import Announcer
from gridtwin.estimation.parameters import URGENT_SIGMAS

OWN, RIVAL, FOREIGN = (Hypothesis(Kind.SENSOR, bus) for bus in (0, 1, 2))
"""Bus i is in area i."""


def announce(announcer, best, significance, rivals=(), is_new=True, may_wait=True):
    is_weak = significance < URGENT_SIGMAS
    search = SimpleNamespace(
        scorer=SimpleNamespace(region=SimpleNamespace(bus_area=np.arange(4))),
        hypotheses=SimpleNamespace(find_buses=lambda item: np.array([item.subject])),
        log=SimpleNamespace(records={best: SimpleNamespace(significance=significance)}),
        is_weak=lambda _: is_weak,
        is_on_trial=lambda _: is_weak and is_new,
    )
    shared, areas = frozenset([best, *rivals]), frozenset(range(4))
    conclusion = SimpleNamespace(explanation=frozenset([best]), shared=shared, affected_areas=areas)
    return announcer.find_woken_areas(search, conclusion, may_wait)


def test_a_strong_hypothesis_wakes_all_affected_areas_once():
    announcer = Announcer(0)
    assert [announce(announcer, OWN, 20) for _ in range(2)] == [{1, 2, 3}, set()]


def test_a_weak_hypothesis_wakes_them_when_it_is_found_again():
    announcer = Announcer(0)
    assert [announce(announcer, OWN, 10) for _ in range(3)] == [set(), {1, 2, 3}, set()]


@pytest.mark.parametrize(("significance", "is_new"), [(6, False), (10, True)])
def test_a_marginal_hypothesis_wakes_its_rivals_areas_until_it_lasts_or_grows(significance, is_new):
    announcer = Announcer(0)
    assert [announce(announcer, OWN, 6, [RIVAL]) for _ in range(3)] == [set(), {1}, set()]
    assert [announce(announcer, OWN, significance, [RIVAL], is_new) for _ in range(2)] == [{1, 2, 3}, set()]


def test_a_marginal_hypothesis_wakes_the_area_that_must_discard_its_reading():
    announcer = Announcer(0)
    assert [announce(announcer, FOREIGN, 6) for _ in range(2)] == [set(), {2}]


def test_an_offline_search_wakes_all_affected_areas_at_once():
    assert announce(Announcer(0), OWN, 6, may_wait=False) == {1, 2, 3}
