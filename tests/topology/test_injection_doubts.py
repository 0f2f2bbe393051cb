"""A load that the model lacks may be at any node of a section, so each node has the doubt about its injection."""

import numpy as np
import pytest

from gridtwin.model.state import Label
from gridtwin.topology.groups import SwitchGroups
from gridtwin.topology.reduction import Reduction
from tests.topology.support import create_substations
from tests.topology.test_live import start_workers


@pytest.mark.parametrize(("sigma_mw", "expected_sigma_mw"), [(8.0, 8.0), (0.5, 0.0)])
def test_nodes_beside_a_metered_load_get_a_sigma_that_exceeds_its_meters(monkeypatch, sigma_mw, expected_sigma_mw):
    workers = start_workers(system := create_substations("single_busbar", "case30", 1), 1)
    is_metered = workers.run(1)[0][1].buses["label"][:, 2] == Label.OBSERVED
    load = int(np.argmax(is_metered & (system.grid.buses.load_p_mw > 0) & (system.grid.buses.load_p_mw < 10)))
    expand_state = Reduction.expand_state

    def expand_doubted_state(reduction, area, reduced, *arguments):
        reduced.buses["sigma"][reduction.bus_index[load], 2] = sigma_mw
        return expand_state(reduction, area, reduced, *arguments)

    monkeypatch.setattr(Reduction, "expand_state", expand_doubted_state)
    state, groups = workers.run(1)[0][1], SwitchGroups(system).bus_group
    sigmas = state.buses["sigma"][(groups == groups[load]) & system.grid.buses.is_zero_injection, 2]
    assert set(sigmas.tolist()) == {expected_sigma_mw}
