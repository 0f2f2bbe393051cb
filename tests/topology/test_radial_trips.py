"""A substation that loses its only line has `loss_of_supply`, whichever end of the line has opened (E754)."""

import numpy as np
import pytest

from gridtwin.alarms.rules import find_unsupplied_buses
from tests.topology.support import assert_no_false_value, create_substations, list_line_breakers
from tests.topology.test_ambiguities import fix_expansion
from tests.topology.test_live import start_workers

RADIAL_LINE = 33
"""The row of the line that supplies bus 26 of case30."""


@pytest.mark.parametrize("is_expanded", [False, True])
@pytest.mark.parametrize("layout", ["single_busbar", "double_busbar"])
def test_a_trip_at_the_source_end_leaves_the_load_unsupplied(monkeypatch, layout, is_expanded):
    system = create_substations(layout, "case30", 1)
    fix_expansion(monkeypatch, [system.grid.branches.to_bus_index[RADIAL_LINE]] * is_expanded)
    workers, has_load = start_workers(system, 1), system.grid.buses.load_p_mw > 0
    for case, state in workers.run(12, list_line_breakers(system, RADIAL_LINE)[:1])[2:]:
        assert_no_false_value(case, state)
        assert (has_load & ~case.is_energized).sum() == 1
        assert np.array_equal(find_unsupplied_buses(state)[has_load], ~case.is_energized[has_load])
    assert not find_unsupplied_buses(workers.run(2)[-1][1]).any()
