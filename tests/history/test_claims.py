"""A reported interval has one effect on past states, whichever way the log stores it."""

import pytest

from gridtwin.history.breaker_index import BreakerIndex
from gridtwin.history.tables import read_past_table
from gridtwin.model.frame import Evidence
from tests.history.test_scans import STREAM_IDS, log, small_blocks  # noqa: F401
from tests.telemetry.support import CLOSED, OPEN, FrameView, build_view, create_payload, get_layout, get_time_us

pytestmark = pytest.mark.usefixtures("small_blocks")
STORAGE_KINDS = ["raw", "summarized", "compacted"]


def append_claims(log, storage, claims):  # noqa: F811
    """The first batch reports the position at the end of its claim. Entries are indexed as a log node does it."""
    for index, claim in enumerate(claims):
        readings = [] if index else [("cb-change", claim[1], CLOSED)]
        log.append_entry(STREAM_IDS[0], create_payload("gw-a", readings, claim, max_claim_s=1e10), [claim[1]])
    log.append_entry(STREAM_IDS[0], create_payload("gw-b", claim=(98, 99)), [99], starts_segment=True)
    if storage == "summarized":
        log.index_segments()
    elif storage == "compacted":
        log.compact_segments()


def get_past_evidence(log, time_s):  # noqa: F811
    time_us = get_time_us(time_s)
    table = read_past_table(get_layout(), log.view, log.summaries, log.get_cuts(), time_us)
    return FrameView(table.build_frames([0, 1], time_us)).get_breaker("cb-change")["evidence"]


@pytest.mark.parametrize("storage", STORAGE_KINDS)
def test_a_past_state_uses_a_claim_that_ends_long_after_its_time(log, storage):  # noqa: F811
    append_claims(log, storage, [(-16, -15), (-15, -14), (-14, 2)])
    assert [get_past_evidence(log, time_s) for time_s in range(-14, 1)] == [Evidence.FRESH] * 15


@pytest.mark.parametrize("storage", STORAGE_KINDS)
def test_a_past_state_ignores_a_claim_of_over_16_s(log, storage):  # noqa: F811
    append_claims(log, storage, [(-16, -15), (-15, -14.5), (-14.5, 2)])
    assert {get_past_evidence(log, time_s) for time_s in range(-9, 3)} <= {Evidence.EXPIRED, Evidence.NONE}
    assert get_past_evidence(log, 1) == Evidence.EXPIRED


def test_a_claim_from_1970_does_not_close_a_gap():
    before = create_payload("gw-a", [("cb-change", -9, CLOSED)], (-10, -9))
    after = create_payload("gw-a", claim=(-1.79e9, -1), max_claim_s=1e10), create_payload("gw-a", claim=(-1, 0))
    assert build_view(before, *after).get_breaker("cb-change")["evidence"] == Evidence.SEQUENCE_GAP


@pytest.mark.parametrize(("until_s", "expected_s"), [(7, 0), (9, -8)])
def test_the_bound_of_a_breaker_event_uses_the_same_claims(log, until_s, expected_s):  # noqa: F811
    log.append_entry(STREAM_IDS[0], create_payload("gw-a", [("cb-change", -8, CLOSED)], (-9, -8)), [-8])
    log.append_readings("gw-a", [("cb-change", 0, OPEN)])
    log.append_entry(STREAM_IDS[1], create_payload("gw-a", claim=(-8, until_s), max_claim_s=1e10), [until_s])
    index = BreakerIndex(get_layout(), log.view)
    (change,) = index.find_changes(log.get_cuts(), get_time_us(-1), get_time_us(1), None, float("inf"))
    assert change["earliest_time_us"] == get_time_us(expected_s)
