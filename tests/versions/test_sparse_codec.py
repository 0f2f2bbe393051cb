"""A sparse delta decodes to exactly the state that a dense one gives."""

import copy
from dataclasses import fields, replace

import numpy as np
import pytest
import zstandard

from gridtwin.errors import InvalidInputError
from gridtwin.history.estimator import encode_areas
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.grid import has_switches
from gridtwin.model.importers.switches import mark_switches
from gridtwin.model.state import Label, SettingKind, State, concatenate_states, create_unknown_state
from gridtwin.pipeline.parts import PartWriter
from gridtwin.simulator.substations import BayFinder
from gridtwin.versions.codec import decode_keyframe, decode_state, decode_states, encode_delta, encode_keyframe
from tests.model.support import create_settings
from tests.topology.support import create_substations, find_loaded_coupler, find_loaded_line, list_line_breakers
from tests.topology.test_live import start_workers
from tests.versions.test_codec import create_state
from tests.versions.test_parts import BlobList

SPECIAL_NUMBERS = [(0.0, 0.0), (-0.0, 0.0), (0.0, 0.5), (1.5, 0.0), (1e20, 1.0), (1.0, 1e9), (np.nan, 1.0), (5e-4, 0.0)]


def encode_state(first, state, is_sparse):
    keyframe, data = encode_keyframe(first, 100, is_sparse)
    return data, encode_delta(keyframe, state)


def assert_same_decoding(first, state):
    dense, sparse = (
        decode_state(decode_keyframe(data), delta)
        for data, delta in (encode_state(first, state, is_sparse) for is_sparse in (False, True))
    )
    for table in fields(State):
        assert getattr(sparse, table.name).tobytes() == getattr(dense, table.name).tobytes(), table.name


def create_repetitive_state(seed, layout_seed, changed_fraction):
    """The cells repeat a few numbers in the pattern of `layout_seed`, except for `changed_fraction` of them."""
    state, other = create_state(layout_seed, seed % 4), create_state(seed + 100, 0)
    layout, generator = np.random.default_rng(layout_seed), np.random.default_rng(seed)
    numbers = np.concatenate([SPECIAL_NUMBERS, generator.uniform(0.01, 3, (20, 2))])
    numbers[generator.integers(len(numbers))] = SPECIAL_NUMBERS[seed % len(SPECIAL_NUMBERS)]
    for table in (state.buses, state.branches):
        value, sigma = numbers[layout.integers(len(numbers), size=table.shape)].transpose(2, 0, 1)
        is_known = table["label"] != Label.UNKNOWN
        table["value"][is_known] = (value * layout.choice([-1, 1], table.shape))[is_known]
        table["sigma"][is_known] = sigma[is_known]
    other.energized["evidence_age_us"], other.energized["flags"] = generator.choice([0, 90_000, NO_AGE_US], 20), 1
    for name in ("buses", "branches", "energized", "breakers"):
        is_changed = generator.random(getattr(state, name).shape) < changed_fraction
        getattr(state, name)[is_changed] = getattr(other, name)[is_changed]
    settings = create_settings((SettingKind.TAP_POSITION, 9, seed), (SettingKind.TAP_RATIO, 2, 1.0125))
    return replace(state, settings=settings[: seed % 3])


@pytest.mark.parametrize("changed_fraction", [0, 0.1, 1])
def test_any_change_since_the_keyframe_is_kept(changed_fraction):
    for seed in range(60):
        first = create_repetitive_state(seed // 2, seed, 0.1 * (seed % 2))
        assert_same_decoding(first, create_repetitive_state(seed, seed, changed_fraction))


@pytest.mark.parametrize("is_sparse", [False, True])
def test_areas_decode_into_one_state(is_sparse):
    states = [create_repetitive_state(1, 1, 0.1), create_unknown_state(0, 0, 0), create_repetitive_state(2, 2, 0.1)]
    data, deltas = zip(*(encode_state(state, state, is_sparse) for state in states), strict=True)
    keyframes = list(map(decode_keyframe, data))
    whole, expected = decode_states(keyframes, deltas), concatenate_states(list(map(decode_state, keyframes, deltas)))
    for table in fields(State):
        assert getattr(whole, table.name).tobytes() == getattr(expected, table.name).tobytes(), table.name


def test_keyframe_or_state_may_be_unknown_or_empty():
    unknown, state = create_unknown_state(20, 30, 40), create_repetitive_state(1, 1, 0)
    assert_same_decoding(unknown, state)
    assert_same_decoding(state, unknown)
    assert_same_decoding(*[create_unknown_state(0, 0, 0)] * 2)


def test_switching_in_substations_is_kept_in_under_half_of_the_size():
    workers = start_workers(system := create_substations("double_busbar"))
    first, quiet = (state for _, state in workers.run(2))
    sizes = [len(encode_state(first, quiet, is_sparse)[1]) for is_sparse in (False, True)]
    assert sizes[1] < sizes[0] / 2
    operated = [*BayFinder(system.grid).list_transfers()[0], *list_line_breakers(system, find_loaded_line(system))]
    for _, state in workers.run(3, operated) + workers.run(3, [find_loaded_coupler(system)]):
        assert_same_decoding(first, state)


def test_state_of_another_size_is_refused():
    keyframe, _ = encode_keyframe(create_state(0, 0), 100, True)
    with pytest.raises(InvalidInputError, match=r"state has \(21, 30, 40\)"):
        encode_delta(keyframe, create_unknown_state(21, 30, 40))


def test_damaged_data_is_refused_or_decoded_within_bounds():
    pair = encode_state(create_repetitive_state(1, 1, 0), create_repetitive_state(2, 1, 0.2), True)
    contents = [bytearray(zstandard.decompress(data)) for data in pair]
    generator, messages = np.random.default_rng(1), ""
    for index in range(3000):
        damaged = copy.deepcopy(contents)
        damaged[index % 2][generator.integers(4, len(damaged[index % 2]))] = generator.integers(256)
        keyframe, delta = (zstandard.compress(bytes(content)) for content in damaged)
        try:
            assert decode_state(decode_keyframe(keyframe), delta).buses.shape == (20, 4)
        except InvalidInputError as error:
            messages += str(error)
    assert "a patch outside the image" in messages
    assert "the template and the links" in messages


@pytest.mark.parametrize(("has_kinds", "expected_format"), [(False, 1), (True, 3)])
async def test_a_model_that_release_0_4_0_could_import_keeps_its_format(has_kinds, expected_format):
    """Its switches are couplers without a kind, and the clients of that release reject format 3."""
    system = create_substations("double_busbar", "case30", 1)
    branches = replace(system.grid.branches, switch_kind=system.grid.branches.switch_kind * has_kinds)
    system = replace(system, grid=mark_switches(replace(system.grid, branches=branches)))
    assert has_switches(system.grid)
    state = create_unknown_state(len(system.grid.buses), len(branches), len(system.breakers))
    writer = PartWriter(BlobList(), (), system.grid, 0.0, [0])
    await writer.store_part({0: state}, {0: None}, {0: b""}, {0: b""}, {}, False)
    past = encode_areas(system, state)
    for data in (encode_delta(writer._stored.keyframes[0], state), *past.keyframes, *past.deltas):
        assert zstandard.decompress(data)[0] == expected_format
