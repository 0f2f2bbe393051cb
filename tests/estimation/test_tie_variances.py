"""What an area tells its neighbours about a flow has the variance that the area itself would publish."""

from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.estimation.network.breakers import get_estimated_flow
from gridtwin.structs import get_fields
from tests.estimation.timeline import Timeline, create_ring_system


def test_an_observed_flow_that_only_the_regularization_bounds_has_the_variance_of_its_reading():
    timeline = Timeline(create_ring_system(2))
    timeline.advance(0.5)
    tables = timeline.estimator.get_area(0).tables
    end = int(tables.tie_ends[0])
    records = {name: getattr(tables, name).copy_records().view(np.recarray) for name in ("ends", "buses")}
    records |= {name: getattr(tables, name).copy_records().view(np.recarray) for name in ("rows", "doubts")}
    rows = records["rows"].reshape(-1, 2)[tables.flow_start + end]
    rows["variance"], rows["excess"], rows["weight"] = 0.0, 5000.0, 4.0
    assert get_estimated_flow(SimpleNamespace(**get_fields(tables) | records), end)[2:4] == pytest.approx((0.25, 0.25))
