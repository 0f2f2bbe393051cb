from dataclasses import replace

import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from gridtwin.errors import InvalidInputError
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import REJECTION_DTYPE, Label, SettingKind, State, create_unknown_state
from gridtwin.versions.codec import HEADER, decode_keyframe, decode_state, encode_delta, encode_keyframe
from tests.model.support import create_settings


def create_state(seed, rejection_count):
    generator = np.random.default_rng(seed)
    state = create_unknown_state(20, 30, 40)
    for table in (state.buses, state.branches):
        table["label"] = generator.integers(0, 3, table.shape)
        table["reason"] = generator.integers(0, 15, table.shape)
        table["flags"] = generator.integers(0, 8, table.shape)
        is_known = table["label"] != Label.UNKNOWN
        table["value"][is_known] = generator.normal(0, 500, is_known.sum())
        table["sigma"][is_known] = generator.uniform(0.1, 5, is_known.sum())
    state.energized["value"] = generator.integers(0, 2, 20)
    state.breakers["position"] = generator.integers(0, 3, 40)
    state.breakers["evidence_age_us"][1:] = generator.integers(0, 5_000_000, 39)
    state.breakers["last_report_time_us"] = generator.integers(1.7e12, 1.8e12, 40) * 1000
    rejections = np.zeros(rejection_count, REJECTION_DTYPE)
    rejections["sensor_index"] = np.sort(generator.integers(0, 1_400_000, rejection_count))
    rejections["since_us"] = generator.integers(1.7e12, 1.8e12, rejection_count) * 1000
    return State(state.buses, state.energized, state.branches, state.breakers, rejections)


def encode_and_decode(state, base_mva=100):
    keyframe, data = encode_keyframe(create_state(0, 7), base_mva)
    return decode_state(decode_keyframe(data), encode_delta(keyframe, state))


@pytest.mark.parametrize("seed", range(1, 5))
def test_delta_preserves_labels_and_rounds_values(seed):
    state = create_state(seed, 3 * seed)
    decoded = encode_and_decode(state)
    for expected, actual in ((state.buses, decoded.buses), (state.branches, decoded.branches)):
        for name in ("label", "reason", "flags"):
            assert np.array_equal(actual[name], expected[name])
        np.testing.assert_allclose(actual["value"][:, :4], expected["value"][:, :4], atol=0.000501, rtol=0)
        np.testing.assert_allclose(actual["sigma"], expected["sigma"], rtol=0.037)
    assert np.array_equal(decoded.rejections, state.rejections)
    assert np.array_equal(decoded.energized, state.energized)
    for name in ("position", "last_report_time_us"):
        assert np.array_equal(decoded.breakers[name], state.breakers[name])
    added_age_us = decoded.breakers["evidence_age_us"] - state.breakers["evidence_age_us"]
    assert ((added_age_us >= 0) & (added_age_us < 10_000)).all()
    assert decoded.breakers["evidence_age_us"][0] == NO_AGE_US


@pytest.mark.parametrize(("value", "sigma"), [(np.nan, 1), (np.inf, 1), (1e20, 1), (1, 1e9), (1, np.nan)])
def test_unrepresentable_value_becomes_unknown(value, sigma):
    state = create_state(1, 0)
    state.buses[0, 2] = (value, sigma, Label.INFERRED, 2, 0)
    item = encode_and_decode(state).buses[0, 2]
    assert item["label"] == Label.UNKNOWN
    assert np.isnan(item["value"])


@given(st.binary(max_size=200), st.integers(0, 2**32 - 1))
@settings(deadline=None)
def test_malformed_data_is_rejected(body, bus_count):
    with pytest.raises(InvalidInputError):
        decode_keyframe(zstandard.compress(HEADER.pack(1, 3, bus_count, 99, 0, 0) + body))
    with pytest.raises(InvalidInputError):
        decode_keyframe(body)


@pytest.mark.parametrize("keyframe_count", [0, 1, 3])
@pytest.mark.parametrize("delta_count", [0, 1, 3])
def test_settings_may_appear_and_disappear_between_keyframes(keyframe_count, delta_count):
    settings = create_settings((SettingKind.TAP_POSITION, 9, -7), (SettingKind.TAP_RATIO, 2, 1.0125), (1, 0, np.nan))
    settings["reported_value"], settings["sigma"] = [-6, np.nan, 2], [0, 0.000125, np.nan]
    settings["label"][2], settings["flags"], settings["reason"] = Label.UNKNOWN, 2, 13
    keyframe, data = encode_keyframe(replace(create_state(0, 7), settings=settings[::-1][:keyframe_count]), 100)
    state = replace(create_state(1, 4), settings=settings[:delta_count])
    decoded = decode_state(decode_keyframe(data), encode_delta(keyframe, state))
    assert decoded.rejections.tolist() == state.rejections.tolist()
    for name in settings.dtype.names:
        np.testing.assert_allclose(decoded.settings[name], state.settings[name], atol=1.1e-6)


def test_sigma_codes_are_the_rounded_logarithms_of_the_format():
    state = create_unknown_state(5000, 0, 0)
    sigma = np.geomspace(1e-9, 10, len(state.buses)).astype(np.float32)
    state.buses[:, 0] = (1.0, 0.0, Label.INFERRED, 0, 0)
    state.buses["sigma"][:, 0] = sigma
    keyframe, _ = encode_keyframe(state, 100)
    codes = keyframe.image[state.buses.size :][: len(sigma)]
    assert codes.tolist() == np.rint(5 * np.log2(16 * ((sigma * np.float64(1e6)) ** 2 + 1 / 12))).tolist()
