"""The flows of a compact group's switches balance (P11) while the estimate has a free flow at one of its bays."""

import numpy as np
import pytest

from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason
from gridtwin.topology.groups import SwitchGroups
from gridtwin.topology.layout import SATELLITE
from gridtwin.topology.reduction import Reduction
from tests.estimation.support import assert_ties_agree
from tests.topology.support import Workers, create_substations, list_line_breakers

TIE = 152
"""Only its to end has meters, in a substation with a second tie that another area has."""


@pytest.mark.parametrize("has_near_status", [True, False])
def test_open_tie_with_an_unknown_far_end_leaves_no_imbalance(has_near_status):
    system = create_substations("single_busbar", "case57", 3)
    far_breaker, near_breaker = breakers = list_line_breakers(system, TIE)

    def remove_near_status(case, frames):
        area, row = case.find_breaker_row(near_breaker, 0)
        frames[area].breakers["evidence"][row], frames[area].breakers["position"][row] = Evidence.NONE, 0
        return frames

    workers = Workers(system, 1)
    workers.run(2)
    arguments = ({far_breaker: Position.CLOSED}, None) if has_near_status else (None, remove_near_status)
    for _, state in workers.run(12, breakers, *arguments):
        assert_ties_agree(system, state)
    assert (state.branches["label"][TIE] == Label.UNKNOWN).all()


def test_doubted_second_injection_in_an_open_ring_leaves_no_imbalance(monkeypatch):
    system = create_substations("ring", "case57", 1)
    groups, expand_state = SwitchGroups(system), Reduction.expand_state
    terminal = int(np.argmax((groups.bays.kind == SATELLITE) & (groups.terminals["p_row"] >= 0)))
    lines = groups.bays.branch[groups.bus_group[groups.bays.bus] == groups.bus_group[groups.bays.bus[terminal]]]

    def expand_with_free_flow(self, area, reduced, *arguments):
        row = self._areas[area].terminals[terminal]
        reduced.breakers[["position", "label", "reason"]][row["breaker"]] = 0, Label.UNKNOWN, Reason.CONTRADICTED
        reduced.buses["value"][row["bus"], 2] += 15
        reduced.branches["value"][row["branch"], 2] += 15
        return expand_state(self, area, reduced, *arguments)

    for line in lines[lines >= 0]:
        workers, breakers = Workers(system, 1), list_line_breakers(system, line)
        workers.run(1, breakers)
        with monkeypatch.context() as patch:
            patch.setattr(Reduction, "expand_state", expand_with_free_flow)
            assert_ties_agree(system, workers.run(1, breakers)[0][1])
