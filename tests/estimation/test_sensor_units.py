"""The unit in which a point list declares a sensor does not change the estimator's thresholds."""

import numpy as np
import pytest

from gridtwin.estimation.boundary.blocks import Boundary
from gridtwin.estimation.network.tables import TableBuilder
from tests.estimation.timeline import create_chain_system
from tests.support.instances import replay_seed


def list_thresholds(point):
    system = create_chain_system([(0, 0), (20, 5)], (0.01, 0.05, 0), [("voltage_pu", 2, "", 0.002), point])
    boundary = Boundary(system)
    tables = TableBuilder(system, boundary).create_tables(0)[0]
    return [*tables.history["sensor_sigma"], boundary.voltage_pivot]


@pytest.mark.parametrize(
    ("point", "equivalent_point"),
    [
        (("current_a", 1, "from", 2), ("current_ka", 1, "from", 0.002)),
        (("voltage_kv", 1, "", 22), ("voltage_pu", 1, "", 0.2)),
    ],
)
def test_a_sigma_in_amperes_or_kilovolts_is_converted(point, equivalent_point):
    np.testing.assert_allclose(list_thresholds(point), list_thresholds(equivalent_point), rtol=1e-6)


async def test_a_second_solution_of_the_losses_confirms_no_misscaled_reading():
    result = await replay_seed(1201393)
    assert result.list_failures() == [], result.examples
