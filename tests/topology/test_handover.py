"""An expansion or a failover neither loses a doubt nor adds one."""

import numpy as np
import pytest

from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label
from tests.estimation.support import create_case
from tests.topology.support import assert_no_false_value, create_substations, find_loaded_line, list_line_breakers
from tests.topology.test_ambiguities import fix_expansion
from tests.topology.test_live import assert_settles, start_workers


def test_expansion_of_a_group_with_an_open_bay_withholds_nothing_else(monkeypatch):
    workers = start_workers(system := create_substations("ring"))
    breakers = list_line_breakers(system, line := find_loaded_line(system))
    before = workers.run(8, breakers)[-1][1].buses["label"][:, 0]
    fix_expansion(monkeypatch, system.grid.branches.to_bus_index[[line]])
    after = workers.run(8, breakers)[-1][1].buses["label"][:, 0]
    assert len(workers.estimators[0].expanded_groups) == 1
    assert not ((after == Label.UNKNOWN) & (before != Label.UNKNOWN)).any()


def test_failover_after_a_trip_in_an_expanded_group_withholds_nothing_else(monkeypatch):
    system = create_substations("ring")
    breakers = list_line_breakers(system, line := find_loaded_line(system))
    fix_expansion(monkeypatch, system.grid.branches.to_bus_index[[line]])
    workers = start_workers(system)
    workers.run(4)
    before = workers.run(8, breakers)[-1][1].buses["label"][:, 0]
    workers.replace_worker(0)
    workers.replace_worker(1)
    after = workers.run(4, breakers)[-1][1].buses["label"][:, 0]
    assert not ((after == Label.UNKNOWN) & (before != Label.UNKNOWN)).any()


def restart_gateway(gateway):
    """Return an `edit_frames` with which `gateway` sends zeros and open statuses."""

    def replace_readings(case, _):
        sensors = case.system.sensors
        is_own = sensors.gateway_index == gateway
        case.value[is_own] = np.where(sensors.kind == SensorKind.BREAKER, Position.OPEN, 0.0)[is_own]
        return case.get_frames()

    return replace_readings


@pytest.mark.parametrize("gateway", [1, 4, 7])
def test_restart_with_zeros_shows_no_outage_and_no_false_value_through_an_expansion(monkeypatch, gateway):
    workers = start_workers(system := create_substations("breaker_and_a_half"))
    (case, first), *results = workers.run(8, edit_frames=restart_gateway(gateway))
    assert first.energized["value"][first.energized["label"] != Label.UNKNOWN].all()
    fix_expansion(monkeypatch, case.home_bus[system.sensors.gateway_index == gateway])
    for case, state in results + workers.run(6, edit_frames=restart_gateway(gateway)):
        assert_no_false_value(case, state)
    assert workers.estimators[0].expanded_groups


def test_restart_with_zeros_expands_none_of_the_gateways_groups():
    workers = start_workers(system := create_substations("breaker_and_a_half"))
    workers.run(12, edit_frames=restart_gateway(4))
    groups = workers.estimators[0]._groups.bus_group[create_case(system).home_bus[system.sensors.gateway_index == 4]]
    assert not workers.estimators[0].expanded_groups & set(groups.tolist())


def test_stuck_statuses_expand_no_single_busbar():
    workers = start_workers(system := create_substations("single_busbar"))
    breakers = list_line_breakers(system, find_loaded_line(system))
    for item in workers.estimators:
        item._suspect_since_us[:] = 1
    assert_settles(workers.run(12, breakers, dict.fromkeys(breakers, Position.CLOSED)), is_complete=False)
    assert not workers.estimators[0].expanded_groups
