"""Known limits of a shard's automatic repair."""

import pytest

from tests.log.simulation import LIMITS, Simulation


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Q4: a restarted replica needs both peers for its standing"
)
def test_a_lost_member_is_replaced_although_a_survivor_has_restarted():
    simulation = Simulation(seed=1, spare_count=1)
    simulation.advance_until(lambda: len(simulation.records) == 4 and simulation.is_converged())
    simulation.crash("C")
    simulation.advance(LIMITS.replacement_timeout_s - 1)
    simulation.crash("A")
    simulation.start("A")
    simulation.advance_until(simulation.is_converged)
