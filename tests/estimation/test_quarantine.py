"""The start and the end of a gateway's quarantine."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations.bad_data import readmit_rows
from gridtwin.estimation.explanations.quarantine import extend_quarantines
from gridtwin.estimation.network import layout
from gridtwin.model.frame import EXCLUDED_DTYPE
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


def test_a_gateway_whose_powers_all_reverse_is_quarantined_before_the_solve():
    system = create_system(1000, 8)
    estimator, case = Estimator(system), create_case(system)
    case.estimate(estimator)
    tables = estimator.get_area(0).tables
    rows, gateway = tables.rows, tables.history["gateway"]
    arguments = np.zeros(0, EXCLUDED_DTYPE), np.arange(gateway.max() + 2, dtype=np.int32) * 100
    is_power = np.isin(np.arange(len(rows)) // 2, np.arange(tables.injection_start, tables.current_start))
    is_used = rows["reading_weight"] > 0
    flow = np.flatnonzero(is_power & is_used)[np.abs(rows["measured"][is_power & is_used]).argmax()]
    is_own = is_used & (gateway == gateway[flow])
    rows["measured"][flow] *= -1
    assert not extend_quarantines(tables, *arguments)
    rows["measured"][flow] *= -1
    rows["measured"][is_own & is_power] *= -1
    assert extend_quarantines(tables, *arguments)
    np.testing.assert_array_equal(rows["verdict"] == layout.QUARANTINED, is_own)
