"""Faults of the model or the wiring that resemble others, replayed from an outside power flow."""

import pytest

from benchmarks.outside.cases import create_field, judge_states, replay_field


@pytest.mark.parametrize(
    ("fault", "seed"),
    [
        pytest.param("missing_line", 0, id="a missing line between two metered buses"),
        pytest.param("missing_line", 1, id="a missing line between two zero injections"),
        pytest.param("missing_line", 49, id="a missing line that ends at an unmetered bus"),
        pytest.param("missing_line", 29, id="a missing line whose other end nothing checks"),
        pytest.param("wrong_connection", 5, id="a line that ends at an unmetered bus"),
        pytest.param("wrong_connection", 305, id="a misplaced line that fits as one bad meter"),
        pytest.param("wrong_connection", 420006, id="the same, while its modelled end is unmetered"),
        pytest.param("wrong_connection", 802, id="the same, while that end's voltage rests on the line"),
        pytest.param("busbar_split", 209, id="a split busbar that is far less probable than a failed gateway"),
        pytest.param("busbar_split", 0, id="a split busbar that fits as a meter and an impedance"),
        pytest.param("busbar_split", 2, id="a split busbar that fits as a failed gateway"),
        pytest.param("wrong_connection", 114, id="an unmetered line that ends elsewhere looks open"),
        pytest.param("wrong_connection", 312, id="the same across areas"),
        pytest.param("capacitor_bypass", 0, id="an impedance far outside its prior"),
        pytest.param("p_q_swapped", 115, id="a bad meter that fits as a load at a zero injection"),
        pytest.param("crossed_bays", 8, id="crossed meters that fit as an unresponsive gateway"),
        pytest.param("vt_ratio", 2, id="a voltage ratio error that fits as a tap and a load"),
        pytest.param("vt_ratio", 8, id="a voltage ratio error that fits as an unresponsive gateway"),
        pytest.param("wrong_connection", 102, id="a line whose modelled and real ends are at one gateway"),
        pytest.param("wrong_connection", 204, id="a line whose real end is next to the blamed gateway"),
        pytest.param("capacitor_bypass", 102, id="a gross impedance error that fits as a load"),
        pytest.param("capacitor_bypass", 209, id="a gross impedance error that fits as another in series"),
        pytest.param("capacitor_bypass", 420005, id="an impedance whose loop only another area's region contains"),
        pytest.param("busbar_split", 313, id="a split busbar that fits as a gross impedance error"),
        pytest.param("busbar_split", 111, id="a split busbar that fits as one impedance"),
        pytest.param("busbar_split", 100, id="a split busbar that fits as its unresponsive gateway"),
        pytest.param("wrong_connection", 308, id="a line between unmetered buses that fits as an impedance"),
        pytest.param("busbar_split", 308, id="a split busbar that fits as an unreported opening or a load"),
    ],
)
async def test_an_ambiguous_fault_gives_no_false_value(fault, seed):
    field = create_field(fault, seed)
    result, _ = judge_states(fault, seed, field, *await replay_field(field))
    assert set(result.list_failures()) <= {"coverage"}, result.examples
    assert result.coverage > 0.8


async def test_a_gateway_that_is_blamed_for_a_wrong_connection_has_no_breaker_shown_open():
    field = create_field("wrong_connection", 14)
    result, _ = judge_states("wrong_connection", 14, field, *await replay_field(field))
    assert "wrong_breaker" not in result.list_failures(), result.examples


async def test_crossed_meters_are_rejected_and_not_a_good_gateway():
    field = create_field("crossed_bays", 8)
    result, _ = judge_states("crossed_bays", 8, field, *await replay_field(field))
    assert result.rejected_good_count == 0
