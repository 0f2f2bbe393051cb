"""Which status readings dispute a crew report, which overrule it, and which settle a dispute."""

import random

import pytest
from msgspec.structs import replace

from gridtwin.model.sensors import Quality
from tests.support.crew_simulation import AGREES, DIFFERS, MAX_AGE_S, SECOND_STATUS, STATUS, STATUSES, Reading
from tests.telemetry.support import get_time_us
from tests.telemetry.test_crew_report_rules import (
    APPLIED,
    OVERRULED,
    TRIGGERS,
    WITHHELD,
    require_lasting_result,
    send_statuses,
    world,
)

__all__ = ["world"]


class ReferenceModel:
    """The manual's rules for good status readings, on the whole history at once."""

    def __init__(self):
        self.readings, self.fresh_readings, self.suppressions = [], [], []

    def is_suppressed(self, sensor, start_s, end_s):
        return any(item[0] == sensor and item[1] <= end_s and start_s < item[2] for item in self.suppressions)

    def is_disputed(self, time_s, agreeing_readings):
        def find_newest_s(readings, value):
            used = [item for item in readings if not self.is_suppressed(item.sensor, time_s, time_s)]
            return max([0, *(item.time_s for item in used if item.value == value)])

        return find_newest_s(self.readings, DIFFERS) > find_newest_s(agreeing_readings, AGREES)

    def has_operation(self):
        return any(
            (first.sensor, first.value, second.value) == (second.sensor, AGREES, DIFFERS)
            and max(first.time_s, 0) < second.time_s
            and not self.is_suppressed(first.sensor, max(first.time_s, 0), second.time_s)
            for first in self.readings
            for second in self.readings
        )

    def has_final_operation(self):
        """Whether a sensor that was never suppressed has agreed after the report, and changed after all agreements."""
        agreements = [(item.time_s, item.sensor) for item in self.readings if item.value == AGREES]
        agreed_s, sensor = max(agreements, default=(0, ""))
        has_changed = any(item.sensor == sensor and item.time_s > agreed_s > 0 for item in self.readings)
        return has_changed and not self.is_suppressed(sensor, 0, 10_000)


@pytest.mark.parametrize("seed", range(100))
def test_random_histories_agree_with_the_reference_model(world, seed):
    generator, model, was_overruled = random.Random(seed), ReferenceModel(), False
    # Each sensor is wrong until this time. Every third history also has operations.
    recovery_times_s = {sensor: generator.choice([-100, 30, 80, 150, 1000]) for sensor in STATUSES}
    for _ in range(40):
        action = generator.choice(["reading"] * 3 + ["resend", "suppress", "restart", "failover", "move"])
        sensor, now_s = generator.choice(STATUSES), world.time_s
        if action == "reading":
            time_s = now_s - (delay_s := generator.choice([0, 0, 7, 13, 40])) - generator.random()
            differs = (time_s < recovery_times_s[sensor]) != (seed % 3 == 0 and generator.random() < 0.25)
            model.readings.append(reading := Reading(sensor, time_s, DIFFERS if differs else AGREES))
            model.fresh_readings += [reading] * (delay_s == 0 and not model.is_suppressed(sensor, now_s, now_s + 1))
            world.add_reading(*reading)
        elif action == "resend" and model.readings:
            world.add_reading(*generator.choice(model.readings))
        elif action == "suppress" and not model.is_suppressed(sensor, now_s, now_s):
            model.suppressions.append((sensor, now_s, now_s + (duration_s := generator.choice([10, 60]))))
            world.add_override(sensor, duration_s)
        elif action == "restart":
            world.restart_nodes()
        elif action == "failover":
            world.replace_worker()
        elif action == "move" and len(world.activations_us) < len(world.models):
            world.move_gateway()
        for _ in range(version_count := generator.choice([1, 1, 7, 20])):
            is_applied, is_overruled = world.publish_version()
            assert not (was_overruled and is_applied)
            was_overruled |= is_overruled
        assert model.has_operation() or not is_overruled
        if all(item.time_s < world.time_s - MAX_AGE_S for item in model.readings):
            # A version does not wait for the summary of a report that is disputed already.
            assert is_overruled or not model.has_final_operation() or (version_count == 1 and not is_applied)
            assert not (is_applied and model.is_disputed(world.time_s, model.readings))
            assert is_applied or is_overruled or model.is_disputed(world.time_s, model.fresh_readings)


def test_a_resent_position_from_before_the_report_is_no_operation(world):
    world.add_reading(STATUS, -30, AGREES)
    world.add_reading(STATUS, -20, DIFFERS)
    send_statuses(world, STATUS, *[DIFFERS] * 50)
    world.restart_nodes()
    world.add_reading(STATUS, -30, AGREES)
    require_lasting_result(world, WITHHELD)


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(("change_s", "expected"), [(0.5, OVERRULED), (-0.5, WITHHELD)])
def test_only_a_change_after_the_report_is_an_operation_and_it_outlasts_later_scans(world, step, change_s, expected):
    world.publish_version(0.1)
    world.advance_time(45)
    for offset_s in range(-5, 40)[::step]:
        world.add_reading(STATUS, change_s + offset_s, DIFFERS if offset_s >= 0 else AGREES)
    require_lasting_result(world, expected)


@pytest.mark.parametrize(
    "readings",
    [
        [(10.5, DIFFERS)],
        [(10.5, AGREES, Quality.INVALID)],
        [(20 + 0.6 * index, (DIFFERS, AGREES)[index % 2]) for index in range(9)],
    ],
    ids=["conflict", "flag", "chatter"],
)
def test_late_readings_invalidate_an_agreement(world, readings):
    send_statuses(world, STATUS, DIFFERS)
    world.publish_versions(9)
    send_statuses(world, STATUS, AGREES)
    assert world.publish_versions(60) == APPLIED
    for reading in readings:
        world.add_reading(STATUS, *reading)
    assert not any(world.publish_version().is_applied for _ in range(8))
    assert not world.is_applied_in_past(world.time_s - 0.5)


@pytest.mark.parametrize("trigger", TRIGGERS)
@pytest.mark.parametrize(("reading_count", "has_late_closing"), [(6, True), (9, True), (9, False)])
def test_the_late_end_of_chatter_does_not_settle_a_dispute(world, trigger, reading_count, has_late_closing):
    world.publish_versions(1)
    send_statuses(world, STATUS, DIFFERS)
    world.publish_versions(2)
    world.add_override(STATUS, 5)
    world.publish_versions(3)
    for index in range(reading_count):
        world.add_reading(STATUS, 6 + index / 10, (DIFFERS, AGREES)[index % 2])
    world.publish_versions(45)
    if trigger:
        getattr(world, trigger)()
    if has_late_closing:
        world.add_reading(STATUS, 6.8, DIFFERS)
    world.add_reading(STATUS, 6.9, AGREES)
    assert world.publish_versions(3) == WITHHELD


def test_a_suppressed_sensor_does_not_explain_the_dispute_of_an_unusable_one(world):
    world.add_override(STATUS, 1000)
    send_statuses(world, STATUS, DIFFERS)
    send_statuses(world, SECOND_STATUS, DIFFERS, DIFFERS)
    world.add_reading(SECOND_STATUS, world.time_s - 0.5, DIFFERS, Quality.INVALID)
    require_lasting_result(world, WITHHELD)


@pytest.mark.parametrize("time_s", [2, 10], ids=["expired", "fresh"])
def test_the_newer_of_two_disagreeing_sensors_disputes_the_report(world, time_s):
    world.publish_versions(10)
    world.add_reading(STATUS, time_s, DIFFERS)
    world.add_reading(SECOND_STATUS, time_s - 1, AGREES)
    require_lasting_result(world, WITHHELD)


def test_a_resent_agreement_from_before_a_mark_of_release_0_4_0_does_not_settle_it(world):
    ((_, report),) = world.overrides
    world.advance_time(30)
    world.append_override(STATUS, replace(report, disputed_at_us=get_time_us(20)))
    world.add_reading(STATUS, -40, AGREES)
    assert not any(world.publish_version().is_applied for _ in range(8))
