"""What only one estimate shows is tested against the versions before a past state keeps it."""

import pytest

from tests.support.instances import replay_seed


@pytest.mark.parametrize(
    "seed", [pytest.param(1320069, id="noisy_redundant_sensors"), pytest.param(1320148, id="misplaced_opening")]
)
async def test_a_past_state_has_no_error_that_the_versions_lack(seed):
    result = await replay_seed(seed)
    assert "past_state" not in result.list_failures(), result.examples
