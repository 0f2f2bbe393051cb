"""E28: while most gateways are seconds late, versions are later and lack positions, but keep their analog values."""

import asyncio

import numpy as np
import pytest
import structlog

from gridtwin.log.head.manifest import Part, decode_record
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, ValueFlag, create_unknown_state
from gridtwin.pipeline.lateness import MAX_EXTENDED_LAG_US
from gridtwin.pipeline.old_positions import withhold_all_positions
from gridtwin.pipeline.worker import Worker
from gridtwin.versions.codec import decode_keyframe, decode_state
from tests.versions.simulation import WORKERS, run_simulation
from tests.versions.test_protocol_simulation import check_safety
from tests.versions.test_scheduling import LAG_US, list_ages_s, set_watermark

USUAL_LIMIT_S = 1.6


@pytest.fixture(autouse=True)
def use_fresh_positions(monkeypatch):
    monkeypatch.setattr("tests.versions.simulation.EVIDENCE_AGES_US", [0])
    with structlog.testing.capture_logs():
        yield


def has_position(world, manifest):
    reference = manifest.parts[0]
    keyframe = decode_record(world.blobs[reference.keyframe_blob], Part).keyframes[0]
    state = decode_state(decode_keyframe(keyframe), decode_record(world.blobs[reference.blob], Part).areas[0].delta)
    return state.breakers["label"][0] != Label.UNKNOWN


def simulate_lateness(lateness_us, late_share=1.0, disturb_world=lambda world: None):
    """The gateways are late from 2 to 12 s. `disturb_world` is called at 7 s."""

    async def run_scenario(world):
        world.late_share, world.is_storm = late_share, False
        set_watermark(world, lambda now_us: now_us - (lateness_us if 3_000_000 < now_us < 13_000_000 else LAG_US))
        await asyncio.sleep(7)
        disturb_world(world)
        await asyncio.sleep(7)

    world = run_simulation(run_scenario, 0)
    check_safety(world)
    assert world.declined_count == 0
    for _, manifest in world.commits:
        age_s = (manifest.committed_at_us - manifest.as_of_us) / 1e6
        assert age_s < USUAL_LIMIT_S + 0.1 if has_position(world, manifest) else age_s > USUAL_LIMIT_S
    assert max(list_ages_s(world, 12.5, 14)) < 0.25
    return world


def list_incomplete_times_s(world, start_s):
    commits = ((time_s, manifest) for time_s, manifest in world.commits if time_s > start_s)
    return [time_s for time_s, manifest in commits if manifest.as_of_us in world.incomplete_times_us]


def stall_log(world):
    world.is_log_stalled = True
    world.loop.call_later(2.5, setattr, world, "is_log_stalled", False)


@pytest.mark.parametrize(
    "disturb_world",
    [
        lambda world: None,
        stall_log,
        lambda world: world.inject_fault("crash", world.leader),
        lambda world: world.inject_fault("crash", WORKERS[1]),
    ],
)
def test_the_as_of_time_follows_gateways_that_are_all_3_s_late(disturb_world):
    world = simulate_lateness(3_200_000, disturb_world=disturb_world)
    assert min(list_ages_s(world, 6, 12)) > 3.2
    assert not list_incomplete_times_s(world, 6)


@pytest.mark.parametrize(("lateness_us", "late_share"), [(3_200_000, 0.7), (2_500_000, 1.0)])
def test_the_lag_keeps_its_usual_limit_while_many_positions_are_usable(lateness_us, late_share):
    assert max(list_ages_s(simulate_lateness(lateness_us, late_share), 2, 14)) < USUAL_LIMIT_S + 0.1


def test_the_extended_lag_is_bounded():
    assert max(list_ages_s(simulate_lateness(4_500_000), 2, 14)) == pytest.approx(MAX_EXTENDED_LAG_US / 1e6, abs=0.1)


def test_the_lag_is_not_extended_for_workers_of_release_0_4_0(monkeypatch):
    def create_heartbeat(worker, create_current=Worker.create_heartbeat):
        heartbeat = create_current(worker)
        heartbeat.has_lateness_rule = False
        return heartbeat

    monkeypatch.setattr(Worker, "create_heartbeat", create_heartbeat)
    assert max(list_ages_s(simulate_lateness(3_200_000), 2, 14)) < USUAL_LIMIT_S + 0.1


def test_a_very_late_version_claims_no_position_and_no_dead_bus():
    state = create_unknown_state(2, 0, 2)
    state.buses["label"], state.buses["sigma"], state.buses["value"] = Label.OBSERVED, 0.01, [[1.0], [0.0]]
    state.energized["label"], state.energized["value"] = Label.OBSERVED, [1, 0]
    state.breakers["label"], state.breakers["position"] = Label.OBSERVED, Position.OPEN
    state.breakers["flags"][1] = ValueFlag.OVERRIDE.value
    late = withhold_all_positions(state)
    assert late.breakers["position"].tolist() == [0, Position.OPEN]
    assert late.breakers["label"].tolist() == [Label.UNKNOWN, Label.OBSERVED]
    assert (late.energized["label"] == Label.UNKNOWN).all()
    assert (late.buses["label"] == Label.UNKNOWN).tolist() == [[False] * 4, [True, True, False, False]]
    assert np.isnan(late.buses["value"][1, :2]).all()
    assert (state.buses["label"] == Label.OBSERVED).all()
