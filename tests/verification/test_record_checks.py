"""The checks on clients' and gateways' records, each against a correct record and a planted error."""

import re
from dataclasses import replace
from unittest.mock import DEFAULT, Mock, patch

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.state import Label
from gridtwin.simulator.record import FLUSH_RECORD_DTYPE, DigestTable, GatewayRecord
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification import check_storage, records
from gridtwin.verification.check_inspector import measure_covered_gap
from gridtwin.verification.check_subscribers import (
    check_common_content,
    check_polls,
    check_subscriber,
)
from gridtwin.verification.freshness import FRESHNESS_PARTS, measure_freshness
from gridtwin.verification.histogram import NEVER_MS, build_histogram, get_percentile_ms
from gridtwin.verification.overrides import apply_overrides
from gridtwin.verification.report import build_report
from gridtwin.verification.serialization import load_document, save_document
from gridtwin.verification.subscriber import BreakerWatch
from gridtwin.verification.summary import Findings, Participant, Summary, merge_summaries


def get_violated(findings):
    return {promise for promise, count in findings.violation_counts.items() if count}


def create_subscriber(simulation):
    """A version arrives every 100 ms, 150 ms after its as-of time, and each step shows after 200 ms."""
    as_of_us = np.arange(simulation.start_time_us, simulation.end_us, 100_000)
    indices, steps, area_count = (
        np.arange(len(as_of_us)),
        simulation.get_steps(),
        simulation.system.partition.area_count,
    )
    shown = [np.arange(len(steps)), steps["flush_time_us"] + 200_000, steps["flush_time_us"]]
    return records.SubscriberRecord(
        "client 0",
        np.arange(area_count),
        np.rec.fromarrays([indices + 1, as_of_us, as_of_us + 150_000], records.UPDATE_DTYPE),
        np.arange(len(indices) * area_count, dtype=np.uint32).reshape(-1, area_count),
        np.rec.fromarrays([as_of_us + 160_000, indices, indices < 0], records.DISPLAY_DTYPE),
        np.rec.fromarrays(shown, records.SHOWN_STEP_DTYPE),
        np.zeros(0, records.WRONG_BREAKER_DTYPE),
        {3: np.arange(3 * area_count, 4 * area_count)},
    )


def receive_lower_version(simulation, record):
    record.updates["version"][20] = 5


def change_stored_version(simulation, record):
    record.reread_digests[3][0] += 1


def omit_as_of(simulation, record):
    record.updates["as_of_us"][0] = 0
    record.displays["update_index"][0] = -1


def stay_current_while_frozen(simulation, record):
    record.displays["update_index"][40:92] = 40


def show_wrong_breaker(simulation, record):
    start_us = simulation.measurement_start_us
    record.wrong_breakers = np.array([(0, start_us, start_us + 5_100_000)], records.WRONG_BREAKER_DTYPE)


@pytest.mark.parametrize(
    ("plant_error", "promise"),
    [
        (receive_lower_version, "P6"),
        (change_stored_version, "P6"),
        (omit_as_of, "P4"),
        (stay_current_while_frozen, "P7"),
        (show_wrong_breaker, "P5"),
    ],
)
def test_subscriber_error_is_found(simulation, plant_error, promise):
    record, findings = create_subscriber(simulation), Findings()
    check_subscriber(simulation, record, findings)
    assert findings.violation_counts == {"P4": 0, "P5": 0, "P6": 0, "P7": 0}
    plant_error(simulation, record)
    check_subscriber(simulation, record, findings)
    assert get_violated(findings) == {promise}


def test_clients_must_receive_the_same_content(simulation):
    subscribers, findings = [create_subscriber(simulation) for _ in range(2)], Findings()
    check_common_content(subscribers, len(subscribers[0].areas), findings)
    assert not get_violated(findings)
    subscribers[1].digests[7, 2] += 1
    check_common_content(subscribers, len(subscribers[0].areas), findings)
    assert findings.violation_counts == {"P6": 1}


def test_only_a_poll_sent_after_a_higher_version_violates_monotonicity(simulation):
    polls = np.array([(0, 10, 8, 0, 20, False), (1, 15, 7, 0, 30, False), (1, 21, 7, 0, 31, False)], records.POLL_DTYPE)
    findings = Findings()
    check_polls(simulation, polls, polls, findings)
    assert findings.violation_counts == {"P6": 1}


def create_report(simulation, subscriber):
    findings = Findings(
        sums=dict.fromkeys(["offered_reading_count", "acknowledged_reading_count", "missed_schedule_count"], 0)
    )
    measure_freshness(simulation, subscriber, findings)
    return build_report(simulation, findings)


def test_step_that_never_shows_counts_as_1e9_ms(simulation):
    record = create_subscriber(simulation)
    report = create_report(simulation, record)
    assert 200 <= report["freshness_p99_ms"] <= 202
    assert (report["max_version_gap_ms"], report["error_ratio"], report["violation_count"]) == (100, None, 0)
    record.shown_steps = record.shown_steps[3:]
    report = create_report(simulation, record)
    assert report["freshness_p99_ms"] == NEVER_MS
    assert "freshness_p99_ms" in report["missed_targets"]


def test_tail_is_attributed_to_the_step_that_its_first_version_withheld(simulation):
    record, step = create_subscriber(simulation), simulation.get_steps()[5]
    record.shown_steps["shown_at_us"][5] += 700_000
    record.shown_steps["as_of_us"][5] += 700_000
    record.first_displays[5] = "unknown (not_converged)"
    record.shown_steps = record.shown_steps[:50]
    report = create_report(simulation, record)
    wait_ms, age_ms, later_ms = (report[f"freshness_tail_{part}_ms"] for part in FRESHNESS_PARTS)
    assert (age_ms, report["freshness_tail_later_version_fraction"]) == (150, 1)
    assert -100 <= wait_ms <= 100
    assert wait_ms + age_ms + later_ms == pytest.approx(900, abs=2)
    assert all(line.startswith("never: ") for line in report["slowest_steps"])
    record.shown_steps = np.concatenate([record.shown_steps, create_subscriber(simulation).shown_steps[50:]])
    expected = rf"900 ms: \w+ index {step['element_index']} .*, at first unknown \(not_converged\)"
    assert re.fullmatch(expected, create_report(simulation, record)["slowest_steps"][0])


@pytest.mark.parametrize(
    ("baseline_ms", "loaded_ms", "violation_count"),
    [(200, 200, 0), (150, 245, 0), (240, 260, 1), (300, 360, 0), (300, 400, 1), (2000, 1000, 0)],
)
def test_load_that_delays_the_live_estimate_violates_isolation(
    simulation, monkeypatch, baseline_ms, loaded_ms, violation_count
):
    monkeypatch.setattr("gridtwin.verification.report.MIN_ISOLATION_SAMPLE_COUNT", 5)
    loaded = Simulation(apply_overrides(simulation.scenario, ["clients.load_start_s=6"]), 1, simulation.start_time_us)
    record = create_subscriber(loaded)
    is_loaded = loaded.get_steps()["event_time_us"] > loaded.measurement_start_us + 6e6
    record.shown_steps["shown_at_us"] += (np.where(is_loaded, loaded_ms, baseline_ms) - 200) * 1000
    report = create_report(loaded, record)
    expected_promises = ["P12"] if violation_count or loaded_ms <= 250 else []
    assert (report["checked_promises"], report["violation_count"]) == (expected_promises, violation_count)
    assert ("freshness_with_queries_ratio" in report["missed_targets"]) == (loaded_ms > 1.25 * baseline_ms)


def test_version_below_the_coverage_target_does_not_end_a_gap(simulation):
    subscriber, findings = create_subscriber(simulation), Findings()
    known_counts = np.full(subscriber.digests.shape, 100)
    known_counts[41:48, 0] = 90
    measure_covered_gap(
        simulation, records.InspectorRecord(subscriber, findings, known_counts, [], 0, [], []), findings
    )
    assert findings.maxima["max_version_gap_ms"] == 800


@pytest.mark.parametrize(
    ("count", "checksum", "expected"),
    [
        (10, 77, set()),
        (8, 55, set()),
        (9, 1, set()),
        (7, 1, {"P1"}),
        (10, 78, {"P1"}),
        (8, 56, {"P1"}),
        (11, 1, {"P2"}),
    ],
)
def test_stored_readings_lie_between_the_acknowledged_and_the_offered(simulation, count, checksum, expected):
    table = DigestTable(np.array([0]), 1, *(np.array([[value]]) for value in (10, 77, 8, 55)))
    stored, findings = records.StoredDigests(np.array([0]), np.array([[count]]), np.array([[checksum]])), Findings()
    check_storage.check_digests(
        simulation, GatewayRecord(np.array([0]), None, table, table, None), table, stored, findings
    )
    assert get_violated(findings) == expected


@pytest.mark.parametrize(("count", "expected"), [(0, set()), (3, {"P1", "P2"})])
def test_durability_counts_as_checked_only_if_a_reading_was_read_back(simulation, count, expected):
    table = DigestTable(np.array([0]), 1, *(np.array([[value]]) for value in (count, 0, count, 0)))
    stored = records.StoredDigests(np.array([0]), np.array([[count]]), np.array([[0]]))
    gateways, findings = GatewayRecord(np.array([0]), None, table, table, None), Findings()
    with patch.multiple(check_storage, check_responses=DEFAULT, measure_traffic=DEFAULT):
        check_storage.check_storage(simulation, records.StorageRecord(gateways, stored, stored, [], []), findings)
    assert findings.violation_counts == dict.fromkeys({"P3", *expected}, 0)


@pytest.mark.parametrize(
    ("rows", "expected"),
    [(lambda rows: rows, set()), (lambda rows: rows[1:], {"P1"}), (lambda rows: [0, *rows], {"P2"})],
)
def test_raw_readings_are_returned_exactly_once(simulation, rows, expected):
    flush, findings = simulation.generate_flush(0, 20), Findings()
    rows = rows(list(range(len(flush))))
    columns = (flush.sensor_index[rows], flush.event_time_us[rows], flush.value[rows])
    check_storage.check_raw_sample(simulation, records.RawSample(0, 20, 0, 2**62, *columns), findings)
    assert get_violated(findings) == expected


def test_flush_without_any_response_is_found(simulation):
    flushes = np.zeros((4, 3), FLUSH_RECORD_DTYPE)
    flushes["sent_at_us"] = 1
    flushes["acknowledged_at_us"][0], flushes["rejected_count"][1], flushes["refusal_count"][2, 0] = 2, 1, 1
    gateways, findings = GatewayRecord(np.arange(4), flushes, None, None, None), Findings()
    check_storage.check_responses(simulation, replace(gateways, flushes=flushes[:3]), findings)
    assert not get_violated(findings)
    check_storage.check_responses(simulation, gateways, findings)
    assert findings.violation_counts == {"P3": 1}


@pytest.mark.parametrize(
    ("last_acknowledgement_s", "refusal_count", "expected"), [(9.9, 1, set()), (3, 1, {"P3"}), (9.9, 0, {"P3"})]
)
def test_held_back_flush_is_excused_only_by_a_retry_signal_and_an_unfinished_drain(
    simulation, last_acknowledgement_s, refusal_count, expected
):
    flushes, findings = np.zeros((1, 2), FLUSH_RECORD_DTYPE), Findings()
    flushes["sent_at_us"], flushes["refusal_count"][0, 0] = simulation.end_us, refusal_count
    flushes["acknowledged_at_us"][0, 0] = simulation.end_us + round(last_acknowledgement_s * 1e6)
    check_storage.check_responses(simulation, GatewayRecord(np.arange(1), flushes, None, None, None), findings)
    assert get_violated(findings) == expected


def test_percentiles_are_rounded_up_and_exact_at_targets():
    histogram = build_histogram([*[249.2] * 99, 250.1])
    assert (get_percentile_ms(histogram, 99), get_percentile_ms(histogram, 100)) == (250, 251)
    assert get_percentile_ms(build_histogram([]), 50) is None


def test_summary_of_a_five_minute_storm_is_under_50_kb(tmp_path):
    generator = np.random.default_rng(0)
    latency_ms = generator.lognormal(5.2, 0.25, 20_000)
    groups = {name: generator.integers(300, size=len(latency_ms)) for name in ("by_area", "by_second")}
    findings = Findings(histograms={name: build_histogram(latency_ms, group, 300) for name, group in groups.items()})
    save_document(Summary(Participant("clients"), "run", 0, 0.1, findings), tmp_path / "summary.json")
    assert (tmp_path / "summary.json").stat().st_size < 50_000
    loaded = load_document(tmp_path / "summary.json", Summary)
    np.testing.assert_array_equal(loaded.findings.histograms["by_area"], findings.histograms["by_area"])


def test_merge_refuses_missing_duplicate_and_foreign_summaries():
    participants = [
        *(Participant("gateways", index, 2) for index in range(2)),
        *map(Participant, ("clients", "inspector", "prober")),
    ]
    summaries = [Summary(item, "run", 0, -3.0, Findings({"P1": 1}, sums={"a": 2})) for item in participants]
    merged = merge_summaries(summaries)
    assert (merged.violation_counts, merged.sums, merged.maxima) == ({"P1": 5}, {"a": 10}, {"max_clock_offset_ms": 3})
    with pytest.raises(InvalidInputError, match=r"missing indices: \[0\]"):
        merge_summaries(summaries[1:])
    with pytest.raises(InvalidInputError, match="part=prober has 2 summaries"):
        merge_summaries([*summaries, summaries[-1]])
    with pytest.raises(InvalidInputError, match="exactly one run"):
        merge_summaries([*summaries, Summary(Participant("servers"), "other", 0, None, Findings())])


@pytest.mark.parametrize("content", [b"", b"[]", b'{"format_version": 2}', b'{"format_version": 1}'])
def test_malformed_summary_is_an_input_error(tmp_path, content):
    (tmp_path / "summary.json").write_bytes(content)
    with pytest.raises(InvalidInputError, match=r"summary\.json is not a Summary file"):
        load_document(tmp_path / "summary.json", Summary)


@pytest.mark.parametrize(
    "override", ["duration_s", "duration=3", "grid.bus.count=3", "duration_s=-1", "node_faults.0.index=1"]
)
def test_invalid_override_is_named(simulation, override):
    with pytest.raises(InvalidInputError, match=override):
        apply_overrides(simulation.scenario, [override])


def test_a_late_opening_and_a_late_reclosure_are_two_wrong_periods(simulation):
    changes, partition = simulation.get_breaker_changes(), simulation.system.partition
    breaker = changes["breaker_index"][0]
    opened_at_us, closed_at_us = changes["time_us"][changes["breaker_index"] == breaker][:2]
    delay_us, watch = closed_at_us - opened_at_us, BreakerWatch(simulation, np.arange(partition.area_count))
    for now_us in (opened_at_us, closed_at_us - 1, closed_at_us, closed_at_us + delay_us - 1):
        positions = simulation.get_truth(int(now_us - delay_us)).breaker_positions
        shown = np.rec.fromarrays([positions, np.full(len(positions), Label.OBSERVED)], names="position,label")
        by_area = np.split(shown, partition.breaker_start[1:-1])
        watch.observe(Mock(get_current_breakers=by_area.__getitem__, is_stale=lambda _: False), now_us)
    periods = watch.get_periods()
    assert periods[periods["breaker_index"] == breaker].tolist() == [
        (breaker, opened_at_us, closed_at_us - 1),
        (breaker, closed_at_us, closed_at_us + delay_us - 1),
    ]
