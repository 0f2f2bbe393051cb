"""Random substations with missing sensors, unreported switching, outdated reports, a stuck status and failovers."""

import pytest

from tests.topology.scenarios import run_scenario

REGRESSION_SEEDS = (393, 447, 514, 6895)
UNMEASURED_OUTAGE_SEEDS = (13213, 13801, 23349, 23701)
"""One wrong report isolates an unmetered load beside an unmetered generator."""


@pytest.mark.parametrize(
    "seeds",
    [*(range(start, start + 10) for start in range(0, 60, 10)), REGRESSION_SEEDS, UNMEASURED_OUTAGE_SEEDS],
    ids=str,
)
def test_published_positions_and_energizations_hold_in_all_positions_that_the_readings_allow(seeds):
    for seed in seeds:
        for scenario, case, state in run_scenario(seed):
            assert not scenario.list_violations(case, state), f"{seed=}"
