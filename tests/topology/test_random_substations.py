"""Random substations with missing sensors, unreported switching, outdated reports, a stuck status and failovers."""

import pytest

from tests.topology.scenarios import run_scenario


@pytest.mark.parametrize("first_seed", range(0, 60, 10))
def test_published_positions_and_energizations_hold_in_all_positions_that_the_readings_allow(first_seed):
    for seed in range(first_seed, first_seed + 10):
        for scenario, case, state in run_scenario(seed):
            assert not scenario.list_violations(case, state), f"{seed=}"
