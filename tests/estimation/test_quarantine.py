"""The end of a gateway's quarantine."""

import numpy as np
import pytest

from gridtwin.estimation import layout
from gridtwin.estimation.bad_data import readmit_rows
from gridtwin.estimation.estimator import Estimator
from tests.estimation.support import create_case, create_system


@pytest.mark.parametrize("held_index", [0, -1])
def test_a_recovered_gateway_returns_while_another_stays_in_quarantine(held_index):
    system = create_system(1000, 8)
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    tables = estimator.get_area(0).tables
    gateway, is_used = tables.history["gateway"], (tables.rows["weight"] > 0) & (tables.rows["reading_weight"] > 0)
    is_held = gateway == np.unique(gateway[is_used])[held_index]
    tables.rows["verdict"][is_used] = layout.QUARANTINED
    tables.history["is_quarantine_held"] = is_held
    readmit_rows(tables, False)
    assert (tables.rows["verdict"][is_used & is_held] == layout.QUARANTINED).all()
    assert (tables.rows["verdict"][is_used & ~is_held] != layout.QUARANTINED).all()
