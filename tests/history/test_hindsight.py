"""A past state covers what the versions on one side of it held."""

import copy

import numpy as np
import pytest

from gridtwin.history.hindsight import UNKNOWN_CELL, Surroundings, widen_unconfirmed_values, withhold_rows
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason, ValueFlag
from tests.estimation.support import create_case


def check_state(system, past, versions, is_exempt=False, is_obsolete=False, is_later_settled=True):
    """The first two of `versions` are earlier than `past`, and the others later."""
    masks = (np.full(len(past.buses), value) for value in (is_exempt, is_obsolete, False))
    surroundings = Surroundings(versions[:2], versions[2:], is_later_settled)
    widen_unconfirmed_values(
        system, past, surroundings, *masks, np.full((len(past.buses) + len(past.branches), 4), np.nan)
    )


@pytest.fixture
def states(small_system):
    past = create_case(small_system).estimate()
    bus = np.flatnonzero(past.buses["label"][:, 2] == Label.OBSERVED)[0]
    return past, [copy.deepcopy(past) for _ in range(4)], bus


@pytest.mark.parametrize(
    ("offsets_mw", "options", "covered_mw"),
    [
        ((0, 0, 100, 200), {}, 0),
        ((100, 200, 0, 0), {}, 0),
        ((0, 100, 0, 200), {}, 100),
        ((100, np.nan, 0, np.nan), {"is_later_settled": False}, 100),
        ((100, 100, 0, 0), {"is_later_settled": False}, 100),
        ((0, 0, 100, 200), {"is_obsolete": True}, 200),
        ((100, 100, 100, 100), {"is_exempt": True}, 0),
    ],
)
def test_a_sigma_covers_all_versions_of_the_nearer_side(small_system, states, offsets_mw, options, covered_mw):
    past, versions, bus = states
    expected = past.buses["sigma"].copy()
    for version, offset_mw in zip(versions, offsets_mw, strict=True):
        version.buses["value"][bus, 2] += offset_mw
    expected[bus, 2] = max(expected[bus, 2], covered_mw / np.sqrt(12))
    check_state(small_system, past, versions, **options)
    np.testing.assert_allclose(past.buses["sigma"], expected, rtol=1e-3)


@pytest.mark.parametrize(("is_exempt", "label"), [(False, Label.UNKNOWN), (True, Label.OBSERVED)])
def test_a_value_that_neither_side_knew_throughout_needs_a_late_reading(small_system, states, is_exempt, label):
    past, versions, bus = states
    for version in versions[1::2]:
        version.buses[bus, 2] = UNKNOWN_CELL
    check_state(small_system, past, versions, is_exempt)
    assert past.buses["label"][bus, 2] == label
    assert np.isnan(past.buses["value"][bus, 2]) == (label == Label.UNKNOWN)


@pytest.mark.parametrize(
    ("flow_label", "later_report", "is_kept"),
    [
        (Label.OBSERVED, Position.CLOSED, True),
        (Label.INFERRED, Position.CLOSED, False),
        (Label.OBSERVED, Position.OPEN, False),
    ],
    ids=["reclosed", "without a flow reading", "report refuted later"],
)
def test_a_brief_opening_needs_a_measured_flow_and_an_undisputed_report(
    small_system, states, flow_label, later_report, is_kept
):
    past, versions, _ = states
    branch = small_system.breakers.branch_index[0]
    past.breakers["position"][0] = past.breakers["last_report_position"][0] = Position.OPEN
    past.branches[branch] = (0.0, 0.0, flow_label, Reason.BREAKER_OPEN, 0)
    versions[3].breakers["last_report_position"][0] = later_report
    check_state(small_system, past, versions)
    assert past.breakers["position"][0] == (Position.OPEN if is_kept else 0)
    assert past.branches["label"][branch, 0] == (flow_label if is_kept else Label.UNKNOWN)
    assert (past.breakers["label"] != versions[0].breakers["label"]).sum() == (not is_kept)


@pytest.mark.parametrize("is_contradicted", [False, True])
def test_a_bus_is_not_de_energized_if_a_later_version_contradicts_it(small_system, states, is_contradicted):
    past, versions, bus = states
    past.energized[bus] = (0, Label.OBSERVED, Reason.DE_ENERGIZED, 0, 0)
    past.buses[bus] = (0.0, 0.0, Label.OBSERVED, Reason.DE_ENERGIZED, 0)
    if is_contradicted:
        versions[3].energized[bus] = (0, Label.UNKNOWN, Reason.CONTRADICTED, 0, 0)
    check_state(small_system, past, versions)
    assert (
        past.energized["label"][bus]
        == past.buses["label"][bus, 0]
        == (Label.UNKNOWN if is_contradicted else Label.OBSERVED)
    )


@pytest.mark.parametrize("is_later_settled", [False, True])
def test_a_report_without_a_flow_reading_needs_later_versions_that_have_settled(small_system, states, is_later_settled):
    past, versions, _ = states
    for state in (past, *versions[2:]):
        state.breakers["position"][0] = state.breakers["last_report_position"][0] = Position.OPEN
    check_state(small_system, past, versions, is_later_settled=is_later_settled)
    assert past.breakers["position"][0] == (Position.OPEN if is_later_settled else 0)


@pytest.mark.parametrize(
    ("refuting_count", "flow_label", "is_kept"),
    [(2, Label.OBSERVED, False), (1, Label.INFERRED, False), (1, Label.OBSERVED, True), (0, Label.INFERRED, True)],
)
def test_an_old_position_is_withheld_if_later_versions_refute_its_report(
    small_system, states, refuting_count, flow_label, is_kept
):
    past, versions, _ = states
    past.branches["label"][small_system.breakers.branch_index[0]] = flow_label
    for version in versions[4 - refuting_count :]:
        withhold_rows(version.breakers, slice(1))
    check_state(small_system, past, versions)
    assert past.breakers["position"][0] == (Position.CLOSED if is_kept else 0)


@pytest.mark.parametrize(
    ("flags", "later_reasons", "is_kept"),
    [
        (0, (None, Reason.NO_EVIDENCE), True),
        (0, (None, Reason.CONTRADICTED), False),
        (0, (Reason.NO_EVIDENCE, Reason.NO_EVIDENCE), False),
        (ValueFlag.CRITICAL.value, (None, Reason.NO_EVIDENCE), False),
    ],
    ids=["later outage", "later contradiction", "no confirming version", "critical reading"],
)
@pytest.mark.parametrize("earlier_count", [0, 2], ids=["after a model change", "after an outage"])
def test_the_next_version_confirms_a_redundant_value_before_an_outage(
    small_system, states, earlier_count, flags, later_reasons, is_kept
):
    past, versions, bus = states
    past.buses["flags"][bus, 2] = flags
    versions[2].buses["value"][bus, 2] += 100
    for version, reason in zip(versions, (Reason.NO_EVIDENCE, Reason.NO_EVIDENCE, *later_reasons), strict=True):
        if reason is not None:
            version.buses[bus, 2] = (np.nan, np.nan, Label.UNKNOWN, reason, 0)
    masks = np.zeros((3, len(past.buses)), np.bool_)
    readings = np.full((len(past.buses) + len(past.branches), 4), np.nan)
    surroundings = Surroundings(versions[:earlier_count], versions[2:], True)
    widen_unconfirmed_values(small_system, past, surroundings, *masks, readings)
    assert past.buses["label"][bus, 2] == (Label.OBSERVED if is_kept else Label.UNKNOWN)
    np.testing.assert_allclose(past.buses["sigma"][bus, 2], 100 / np.sqrt(12) if is_kept else np.nan, rtol=1e-3)
