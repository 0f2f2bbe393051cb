"""Open bugs of the estimate's accuracy and sigmas. Each is in docs/known-issues.md."""

import pytest

from gridtwin.model.gateways import DELIVERY_ALLOWANCE_US
from tests.estimation import test_indistinguishable_histories as histories
from tests.estimation.timeline import Timeline, create_ring_system
from tests.known_bugs.test_field_faults import mark_open_bug
from tests.support.instances import replay_seed


@mark_open_bug("E41: one noisy reading of the only voltage sensor behind a transformer is taken for a moved tap")
def test_one_noisy_voltage_reading_does_not_move_the_estimate_by_its_whole_error():
    timeline, reading_error_pu = Timeline(create_ring_system(omitted=("tap", "v7", "v9"))), -0.0126
    timeline.advance(3)
    bus, is_noisy = timeline.find_bus(8), timeline.sensor_ids == "v8"
    true_pu = timeline.truths[-1].buses[bus, 0]
    timeline.filters["v8"] = lambda _: true_pu + reading_error_pu
    timeline.due_times_s[is_noisy | (timeline.sensor_ids == "p8")] = 0
    timeline.advance(0.1)
    timeline.due_times_s[is_noisy] = timeline.time_s + 1
    assert abs(timeline.advance(0.8).buses[bus, 0]["value"] - true_pu) < abs(reading_error_pu) / 2


@mark_open_bug("E30: a voltage is inferred across a branch that has tripped behind a frozen gateway")
async def test_a_frozen_gateway_beside_an_unmodelled_load_gives_no_invented_value():
    result = await replay_seed(460680)
    assert "state" not in result.list_failures(), result.examples


@mark_open_bug("E51: two faults at once give a value that is false for over 2 s")
@pytest.mark.parametrize("seed", [950087, 950518, 950651, 950744, 951031])
async def test_two_faults_give_no_lasting_false_value(seed):
    result = await replay_seed(seed)
    assert "false_value" not in result.list_failures(), result.examples


@mark_open_bug("E42: the flows of a large feeder that trips between offline gateways are false in its twin too")
def test_a_large_trip_between_offline_gateways_shows_only_what_a_stopped_load_would(monkeypatch):
    histories.test_trip_between_gateways_that_have_just_gone_offline_equals_a_stopped_load(
        monkeypatch, area_count=3, load_mw=12, limit_us=DELIVERY_ALLOWANCE_US
    )
