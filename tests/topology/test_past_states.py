"""Past states of a node-breaker system from versions that stay encoded."""

from dataclasses import fields

import numpy as np
import pytest
from numpy.lib.recfunctions import repack_fields

from gridtwin.history import substations
from gridtwin.history.estimator import EncodedVersion, Version, encode_areas
from gridtwin.history.innovations import Innovations
from gridtwin.history.substations import create_past_estimate
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, State
from gridtwin.versions.codec import decode_keyframe, decode_states
from tests.topology.support import (
    assert_no_false_value,
    create_substations,
    find_loaded_coupler,
    find_loaded_line,
    list_line_breakers,
    set_report,
)
from tests.topology.test_live import start_workers


def encode_version(system, case, state):
    areas = encode_areas(system, state)
    return EncodedVersion(case.as_of_us, areas.keyframes, areas.deltas, ())


def get_bytes(state):
    return [repack_fields(getattr(state, table.name)).tobytes() for table in fields(State)]


def test_decoding_by_areas_and_reusing_keyframes_change_no_past_state():
    workers = start_workers(system := create_substations("double_busbar"))
    results = workers.run(3) + workers.run(6, [find_loaded_coupler(system)])
    case, versions = results[2][0], [encode_version(system, *results[index]) for index in (1, 0, 8)]
    frames = dict(enumerate(case.get_frames()))
    estimates = [
        create_past_estimate(system, case.as_of_us, frames, items)
        for items in (versions, [version.decode_grid() for version in versions])
    ]
    assert estimates[0]._reduction.is_expanded.sum() == 1  # Only the later version shows the split.
    state, expected = (estimate.compute_state({}) for estimate in estimates)
    assert get_bytes(state) == get_bytes(expected)
    answers = encode_areas(system, state, versions[0]), encode_areas(system, state)
    assert answers[0].keyframes != answers[1].keyframes
    reused, own = (decode_states(list(map(decode_keyframe, item.keyframes)), item.deltas) for item in answers)
    assert get_bytes(reused) == get_bytes(own)


@pytest.mark.parametrize("is_grid_small", [True, False])
@pytest.mark.parametrize("fault", ["split", "stuck_coupler", "stuck_breakers"])
@pytest.mark.parametrize(
    "limits", [["MAX_EXPANDED_NODE_COUNT"], ["MAX_SMALL_BUS_COUNT", "MAX_NODE_COUNT_OF_LARGE_ESTIMATE"]]
)
def test_groups_beyond_the_limit_have_no_false_value(monkeypatch, fault, is_grid_small, limits):
    for name in limits:
        monkeypatch.setattr(substations, name, 0)
    monkeypatch.setattr(Innovations, "is_grid_small", is_grid_small)
    workers = start_workers(system := create_substations("double_busbar"))
    is_line = fault == "stuck_breakers"
    operated = list_line_breakers(system, find_loaded_line(system)) if is_line else [find_loaded_coupler(system)]
    results = workers.run(18, operated, None if fault == "split" else dict.fromkeys(operated, Position.CLOSED))
    case, versions = results[12][0], [Version(results[i][0].as_of_us, results[i][1]) for i in (11, 7, 17)]
    estimate = create_past_estimate(system, case.as_of_us, dict(enumerate(case.get_frames())), versions)
    estimate.require_buses([0])
    assert_no_false_value(case, state := estimate.compute_state({}))
    assert not (estimate._reduction.is_expanded & ~estimate._reduction.groups.is_irreducible).any()
    assert (state.buses["label"][:, 0] != Label.UNKNOWN).mean() > 0.5


def test_late_false_split_beyond_the_limit_has_no_false_value(monkeypatch):
    monkeypatch.setattr(substations, "MAX_EXPANDED_NODE_COUNT", 0)
    results = start_workers(system := create_substations("double_busbar")).run(3)
    case, versions = results[1][0], [Version(results[i][0].as_of_us, results[i][1]) for i in (0, 2)]
    frames = set_report(case, find_loaded_coupler(system), Position.OPEN).get_frames()
    estimate = create_past_estimate(system, case.as_of_us, dict(enumerate(frames)), versions)
    assert_no_false_value(case, state := estimate.compute_state({}))
    assert (state.buses["label"][:, 0] != Label.UNKNOWN).mean() > 0.5


def test_last_readings_of_silent_gateways_require_no_estimate():
    workers = start_workers(system := create_substations("double_busbar"))

    def expire_statuses(_, frames):
        for frame in frames:
            frame.gateway_age_us[:] = frame.breakers["evidence_age_us"] = 4_500_000
            frame.quantities["newest_age_us"] = frame.quantities["oldest_age_us"] = 4_500_000
            frame.breakers["evidence"] = Evidence.EXPIRED
        return frames

    results = workers.run(4, edit_frames=expire_statuses)
    case, versions = results[2][0], [Version(results[i][0].as_of_us, results[i][1]) for i in (1, 0, 3)]
    frames = dict(enumerate(expire_statuses(case, case.get_frames())))
    assert not np.any(create_past_estimate(system, case.as_of_us, frames, versions)._is_required)
