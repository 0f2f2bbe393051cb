"""Past states of a node-breaker system from versions that stay encoded."""

from dataclasses import fields

from numpy.lib.recfunctions import repack_fields

from gridtwin.history import substations
from gridtwin.history.estimator import encode_areas
from gridtwin.history.substations import EncodedVersion, create_past_estimate
from gridtwin.model.state import State
from gridtwin.versions.codec import decode_keyframe, decode_states
from tests.topology.support import create_substations, find_loaded_coupler
from tests.topology.test_live import start_workers


def encode_version(system, case, state):
    areas = encode_areas(system, state)
    return EncodedVersion(case.as_of_us, [(decode_keyframe(data), data) for data in areas.keyframes], areas.deltas, ())


def get_bytes(state):
    return [repack_fields(getattr(state, table.name)).tobytes() for table in fields(State)]


def test_decoding_by_areas_and_reusing_keyframes_change_no_past_state(monkeypatch):
    monkeypatch.setattr(substations, "DECODED_AREA_COUNT", 1)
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
    answers = encode_areas(system, state, versions[0].keyframes), encode_areas(system, state)
    assert answers[0].keyframes != answers[1].keyframes
    reused, own = (decode_states(list(map(decode_keyframe, item.keyframes)), item.deltas) for item in answers)
    assert get_bytes(reused) == get_bytes(own)
