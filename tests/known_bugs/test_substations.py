"""Open faults of the topology processor."""

import pytest

from gridtwin.model.state import Label
from tests.topology.support import create_substations, find_loaded_line, list_line_breakers
from tests.topology.test_live import start_workers


@pytest.mark.xfail(strict=True, reason="T1: the handover takes the flows that a recent trip has ended for a fault")
def test_expansion_of_a_group_with_an_open_bay_withholds_nothing_else():
    workers = start_workers(system := create_substations("ring"))
    breakers = list_line_breakers(system, line := find_loaded_line(system))
    before = workers.run(8, breakers)[-1][1].buses["label"][:, 0]
    for item in workers.estimators:
        item._suspect_since_us[item._groups.bus_group[system.grid.branches.to_bus_index[line]]] = 1
    after = workers.run(8, breakers)[-1][1].buses["label"][:, 0]
    assert len(workers.estimators[0].expanded_groups) == 1
    assert not ((after == Label.UNKNOWN) & (before != Label.UNKNOWN)).any()
