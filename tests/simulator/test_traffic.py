import numpy as np
import pytest

from gridtwin.model.sensors import Position, Quality, SensorKind
from gridtwin.model.tables import concatenate_tables, select_rows
from gridtwin.simulator.simulation import CorruptionKind
from tests.simulator.builders import collect_offers, create_simulation, get_true_values

TRAFFIC = {"readings_per_s": 40_000}
CORRUPTIONS = [
    {"kind": kind.name.lower(), "count": 6, "start_s": 3, "duration_s": 8} for kind in reversed(CorruptionKind)
]


@pytest.fixture(scope="module")
def clean():
    return create_simulation(traffic=TRAFFIC)


@pytest.fixture(scope="module")
def faulty():
    return create_simulation(
        traffic={**TRAFFIC, "front_factor": 10},
        impairments={"fraction": 0.35},
        events={"breaker_operations_per_s": 4, "trips_radial_branches": True},
        corruptions=[*CORRUPTIONS, {"kind": "reversed", "count": 1, "scope": "gateway", "start_s": 12}],
        gateway_faults=[
            {"kind": "reboot", "count": 3, "start_s": 13, "duration_s": 1.5},
            {"kind": "wrong_clock", "count": 1, "clock_offset_s": -2},
        ],
    )


def get_identities(readings):
    return readings.sensor_index.astype(np.int64) << 40 | (readings.event_time_us & ((1 << 40) - 1))


def compute_errors_in_sigmas(simulation, readings):
    return (readings.value - get_true_values(simulation, readings)) / simulation.system.sensors.sigma[
        readings.sensor_index
    ]


def test_clean_readings_have_the_rate_and_the_noise_of_the_scenario(clean):
    readings, _ = collect_offers(clean)
    assert len(readings) / 18 == pytest.approx(40_000, rel=0.05)
    kind = clean.system.sensors.kind[readings.sensor_index]
    errors = compute_errors_in_sigmas(clean, select_rows(readings, kind < SensorKind.CURRENT_KA))
    assert (errors.mean(), errors.std(), np.mean(np.abs(errors) < 1)) == pytest.approx((0, 1, 0.683), abs=0.01)
    breakers = select_rows(readings, kind == SensorKind.BREAKER)
    assert np.array_equal(breakers.value, get_true_values(clean, breakers))


def test_sensors_report_at_their_interval(clean):
    readings, flush_times_us = collect_offers(clean)
    assert np.all((flush_times_us - 100_000 < readings.event_time_us) & (readings.event_time_us <= flush_times_us))
    ordered = select_rows(readings, np.argsort(get_identities(readings)))
    is_same = np.diff(ordered.sensor_index) == 0
    longest_us = np.zeros(len(clean.system.sensors), np.int64)
    np.maximum.at(longest_us, ordered.sensor_index[1:][is_same], np.diff(ordered.event_time_us)[is_same])
    assert longest_us.min() > 0
    assert np.all(longest_us <= np.where(clean.system.sensors.is_on_change, 8_000_000, 2_000_000))


def test_gateway_rates_follow_zipf_and_phases_are_spread(clean):
    extra_counts = np.sort(clean.traffic.schedule.extra_counts[0])[::-1]
    assert extra_counts / extra_counts[0] == pytest.approx(np.arange(1, 25) ** -0.8)
    assert len(np.unique(clean.tables.gateways["phase_us"])) == 24


def test_front_moves_and_is_ten_times_busier(faulty):
    factor = faulty.traffic.schedule.extra_counts * faulty.tables.gateways["traffic_rank"] ** 0.8
    factor /= factor.min(axis=1, keepdims=True)
    assert np.unique(factor.round(6)).tolist() == [1, 10]
    assert not np.any((factor[0] > 2) & (factor[12] > 2))


@pytest.mark.parametrize("kind", ["late", "reordered", "duplicated", "noisy", "lost"])
def test_impairment_affects_its_share_of_readings(kind):
    simulation = create_simulation(traffic=TRAFFIC, impairments={"fraction": 0.3, "kinds": [kind], "max_delay_s": 1})
    readings, flush_times_us = collect_offers(simulation)
    delay_us = flush_times_us - readings.event_time_us
    duplicate_count = len(readings) - len(np.unique(get_identities(readings)))
    is_power = np.isin(simulation.system.sensors.kind[readings.sensor_index], [2, 3, 4, 5])
    variance = compute_errors_in_sigmas(simulation, select_rows(readings, is_power)).var()
    assert len(readings) / 18 == pytest.approx(40_000, rel=0.12)
    assert (duplicate_count > 0) == (kind == "duplicated")
    assert (delay_us.max() > 400_000) == (kind in ("late", "duplicated"))
    assert variance == pytest.approx(1 + 0.3 * 8 if kind == "noisy" else 1, rel=0.15)
    if kind in ("late", "reordered", "duplicated"):
        assert np.sum(delay_us > 100_000) / (len(readings) - duplicate_count) == pytest.approx(0.3, abs=0.07)


def test_one_identity_has_one_value_also_when_truth_repeats(faulty):
    readings, _ = collect_offers(faulty, 2 * faulty.scenario.flush_count)
    _, first, inverse, counts = np.unique(get_identities(readings), True, True, True)
    assert counts.max() == 2
    assert np.array_equal(readings.value, readings.value[first][inverse])
    assert np.isfinite(readings.value).all()


def test_on_change_breakers_follow_truth_across_a_repetition(clean):
    readings, _ = collect_offers(clean, clean.scenario.flush_count + 2)
    ordered = select_rows(readings, np.argsort(readings.event_time_us, kind="stable"))
    reported = np.zeros(len(clean.system.sensors))
    for sensor, value in zip(ordered.sensor_index.tolist(), ordered.value.tolist(), strict=True):
        reported[sensor] = value
    expected = clean.get_truth(clean.end_us + 1).breaker_positions
    assert not np.array_equal(expected, clean.get_truth(clean.end_us).breaker_positions)
    assert np.array_equal(reported[clean.system.breakers.sensor_index], expected)


def test_offline_gateway_is_silent_and_then_reports_every_position(faulty):
    readings, flush_times_us = collect_offers(faulty)
    sensors = faulty.system.sensors
    assert len(faulty.get_offline_periods()) == 3
    for gateway, start_us, end_us in faulty.get_offline_periods().tolist():
        is_own = sensors.gateway_index[readings.sensor_index] == gateway
        assert not np.any(is_own & (start_us <= flush_times_us) & (flush_times_us < end_us))
        reported = readings.sensor_index[is_own & (end_us <= flush_times_us) & (flush_times_us < end_us + 100_000)]
        assert np.isin(np.flatnonzero(sensors.is_on_change & (sensors.gateway_index == gateway)), reported).all()


def test_corruptions_change_only_their_sensors_during_their_period(faulty):
    readings, _ = collect_offers(faulty)
    sensors, corruptions = faulty.system.sensors, faulty.get_corruptions()
    readings = select_rows(readings, faulty.clock_offset_us[sensors.gateway_index[readings.sensor_index]] == 0)
    truth, sigma = get_true_values(faulty, readings), np.nan_to_num(sensors.sigma[readings.sensor_index])
    is_healthy = readings.quality != Quality.INVALID
    seen = {kind: set() for kind in CorruptionKind}
    for sensor, kind, start_us, end_us in corruptions.tolist():
        rows = np.flatnonzero(readings.sensor_index == sensor)
        rows = rows[(start_us <= readings.event_time_us[rows]) & (readings.event_time_us[rows] < end_us)]
        is_healthy[rows] = False
        seen[kind].update(zip(readings.value[rows].tolist(), readings.quality[rows].tolist(), strict=True))
        if kind == CorruptionKind.REVERSED:
            assert np.all(np.abs(readings.value[rows] + truth[rows]) < 13 * sigma[rows])
        elif kind == CorruptionKind.WRONG_STATUS:
            assert np.all(readings.value[rows] == 3 - truth[rows])
        elif kind == CorruptionKind.STUCK:
            assert len(set(readings.value[rows])) <= 1
    assert all(seen.values())
    assert np.all(np.abs(readings.value - truth)[is_healthy] <= 13 * sigma[is_healthy])
    assert seen[CorruptionKind.CHATTER] == {(Position.OPEN, 0), (Position.CLOSED, 0)}
    assert seen[CorruptionKind.INTERMEDIATE_STATUS] == {(Position.INTERMEDIATE, 0)}
    assert seen[CorruptionKind.BAD_STATUS] == {(Position.BAD, 0)}
    assert {quality for _, quality in seen[CorruptionKind.SUBSTITUTED]} == {Quality.SUBSTITUTED}
    biases = faulty.get_corruption_sigmas(faulty.measurement_start_us + 7_000_000)
    assert biases[corruptions["sensor_index"][corruptions["kind"] == CorruptionKind.GROSS]].min() >= 19.9
    assert np.isin(np.flatnonzero(biases), corruptions["sensor_index"]).all()


def test_reference_has_the_newest_offered_reading_that_is_not_corrupt(faulty):
    time_us = faulty.measurement_start_us + 7_234_567
    readings, flush_times_us = collect_offers(faulty)
    is_usable = (flush_times_us <= time_us) & (readings.event_time_us >= time_us - 8_100_000)
    expected_us = np.zeros(len(faulty.system.sensors), np.int64)
    np.maximum.at(expected_us, readings.sensor_index[is_usable], readings.event_time_us[is_usable])
    is_bad = is_usable & (readings.quality != 0) & (readings.event_time_us == expected_us[readings.sensor_index])
    expected_us[readings.sensor_index[is_bad]] = 0
    expected_us[(expected_us < time_us - 5_000_000) & ~faulty.system.sensors.is_on_change] = 0
    delivered, is_corrupt, is_noisy = faulty.get_delivered_readings(time_us, time_us)
    assert np.array_equal(delivered.sensor_index, np.flatnonzero(expected_us))
    assert np.array_equal(delivered.event_time_us, expected_us[delivered.sensor_index])
    is_clean = np.isin(faulty.system.sensors.kind[delivered.sensor_index], [2, 3, 4, 5]) & ~is_corrupt & ~is_noisy
    assert np.abs(compute_errors_in_sigmas(faulty, select_rows(delivered, is_clean))).max() < 4.1
    assert is_corrupt.any()
    assert is_noisy.any()

    reference = faulty.get_reference_readings(time_us)
    assert np.isin(get_identities(reference), get_identities(select_rows(readings, is_usable))).all()
    assert np.mean(reference.event_time_us == expected_us[reference.sensor_index]) > 0.8
    is_power = np.isin(faulty.system.sensors.kind[reference.sensor_index], [2, 3, 4, 5])
    assert compute_errors_in_sigmas(faulty, select_rows(reference, is_power)).std() == pytest.approx(1, abs=0.05)


def test_backlog_is_distinct_complete_and_consistent_with_truth():
    simulation = create_simulation(backlog={"reading_count": 300_001, "span_s": 1200})
    windows = [(gateway, window) for gateway in range(24) for window in range(simulation.backlog_window_count)]
    readings = concatenate_tables([simulation.generate_backlog_window(*window) for window in windows])
    assert len(np.unique(get_identities(readings))) == len(readings) == 300_001
    age_s = (simulation.start_time_us - readings.event_time_us) / 1e6
    assert 1 < age_s.min() < 210
    assert 1200 < age_s.max() < 1203
    is_breaker = simulation.system.sensors.kind[readings.sensor_index] == SensorKind.BREAKER
    assert compute_errors_in_sigmas(simulation, select_rows(readings, ~is_breaker)).std() == pytest.approx(1, abs=0.02)
    assert Position.OPEN in readings.value[is_breaker]


def test_lost_status_report_is_announced_as_a_gap(faulty):
    readings, _ = collect_offers(faulty)
    corruptions, changes = faulty.get_corruptions(), faulty.get_breaker_changes()
    lost = corruptions[corruptions["kind"] == CorruptionKind.SEQUENCE_GAP]
    is_during = (lost["start_us"][0] <= changes["time_us"]) & (changes["time_us"] < lost["end_us"][0])
    changes = changes[
        is_during & np.isin(faulty.system.breakers.sensor_index[changes["breaker_index"]], lost["sensor_index"])
    ]
    assert not np.any(
        np.isin(readings.sensor_index, lost["sensor_index"]) & np.isin(readings.event_time_us, changes["time_us"])
    )
    gateways = np.arange(24, dtype=np.int32)
    flushes = [faulty.traffic.generate_flushes(gateways, index)[0] for index in range(faulty.scenario.flush_count)]
    assert np.concatenate(flushes)["lost_status_count"].sum() == len(changes) >= len(lost)
