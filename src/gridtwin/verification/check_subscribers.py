"""Checks and figures from what subscribed clients and plain HTTP requests received."""

from collections.abc import Sequence

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.clock import format_offset
from gridtwin.verification.records import MAX_DURATIONS_S, SubscriberRecord
from gridtwin.verification.summary import Findings

STALE_AFTER_US = 5_000_000
CLOCK_TOLERANCE_US = 50_000
"""For the difference between a client's wall clock and the cluster's."""
CERTAINLY_CURRENT_US = 2_000_000
"""A version whose as-of time is less than this ago must not be shown as stale."""
MAX_FUTURE_US = 1_000_000


def measure_max_gap(simulation: Simulation, received_at_us: Int64Array, findings: Findings) -> None:
    start_us, end_us = simulation.measurement_start_us, simulation.end_us
    times_us = np.concatenate([[start_us], np.clip(received_at_us, start_us, end_us), [end_us]])
    gaps_ms, seconds = np.diff(times_us) / 1000, (times_us[:-1] - start_us) // 1_000_000
    findings.add_maximum("max_version_gap_ms", gaps_ms.max())
    for gap_ms, second in zip(gaps_ms[gaps_ms > 500], seconds[gaps_ms > 500], strict=True):
        findings.add_maximum(f"version_gap_ms_at_{second:05d}", gap_ms)


def check_version_order(record: SubscriberRecord, findings: Findings) -> None:
    findings.mark_checked("P4", "P6")
    updates = record.updates
    for index in np.flatnonzero((updates["version"] < 1) | (updates["as_of_us"] <= 0)):
        findings.add_violation("P4", f"{record.name} received an update without version or as-of: {updates[index]}")
    for index in np.flatnonzero((np.diff(updates["version"]) <= 0) | (np.diff(updates["as_of_us"]) < 0)):
        findings.add_violation(
            "P6", f"{record.name} received (version, as_of_us, time_us) {updates[index + 1]} after {updates[index]}"
        )
    for row, digests in record.reread_digests.items():
        if not np.array_equal(digests, record.digests[row]):
            outcome = "has another content" if len(digests) else "is unreadable"
            findings.add_violation("P6", f"version={updates['version'][row]} of {record.name} {outcome} after the run")


def check_staleness(
    simulation: Simulation,
    name: str,
    time_us: Int64Array,
    updates: RecordArray,
    is_stale: RecordArray,
    findings: Findings,
) -> None:
    """P7, for the `updates` shown at `time_us`. Readings are offered until the end of the run."""
    findings.mark_checked("P7")
    age_us = np.minimum(time_us, simulation.end_us) - updates["as_of_us"]
    is_hidden = ~is_stale & (age_us > STALE_AFTER_US + CLOCK_TOLERANCE_US)
    is_future = updates["as_of_us"] > updates["received_at_us"] + MAX_FUTURE_US
    for is_violation, description in ((is_hidden, "as current"), (is_future, "from the future")):
        if is_violation.any():
            index = int(is_violation.argmax())
            evidence = f"{name} showed a version of age {age_us[index] / 1e6:.2f} s {description}"
            findings.add_violation(
                "P7", f"{evidence} at {format_offset(simulation, time_us[index])}", is_violation.sum()
            )


def check_wrong_breakers(simulation: Simulation, record: SubscriberRecord, findings: Findings) -> None:
    """Measure on the client's clock. Only a period over the limit needs a solve, to find its exempt seconds."""
    findings.mark_checked("P5")
    periods = record.wrong_breakers[record.wrong_breakers["end_us"] >= simulation.measurement_start_us]
    durations_s = (periods["end_us"] - periods["start_us"]) / 1e6
    is_long = durations_s > MAX_DURATIONS_S["wrong_breaker"]
    if is_long.any():
        # Only then does a client pay for importing SciPy and the reference estimator.
        from gridtwin.verification.exemptions import measure_non_exempt_durations

        durations_s[is_long] = measure_non_exempt_durations(simulation, periods[is_long]) / 1e6
    findings.add_maximum("wrong_breaker_max_s", durations_s.max(initial=0.0))
    system = simulation.system
    for period, duration_s in zip(periods, durations_s, strict=True):
        if duration_s > MAX_DURATIONS_S["wrong_breaker"]:
            breaker_id = system.sensors.id[system.breakers.sensor_index[period["breaker_index"]]].decode()
            findings.add_violation(
                "P5",
                f"{record.name} showed breaker {breaker_id} (index {period['breaker_index']}) in the wrong position "
                f"for {duration_s:.2f} s after {format_offset(simulation, period['start_us'])}",
            )


def check_subscriber(simulation: Simulation, record: SubscriberRecord, findings: Findings) -> None:
    check_version_order(record, findings)
    displays = record.displays[record.displays["update_index"] >= 0]
    updates = record.updates[displays["update_index"]]
    check_staleness(simulation, record.name, displays["time_us"], updates, displays["is_stale"], findings)
    check_wrong_breakers(simulation, record, findings)


def check_polls(simulation: Simulation, polls: RecordArray, earlier: RecordArray, findings: Findings) -> None:
    """P6: no poll returns a version below one in `earlier` that had been received when the poll was sent."""
    findings.mark_checked("P6")
    earlier = np.sort(earlier, order="received_at_us")
    highest = np.concatenate([[0], np.maximum.accumulate(earlier["version"])])
    expected = highest[np.searchsorted(earlier["received_at_us"], polls["sent_at_us"])]
    for index in np.flatnonzero(polls["version"] < expected):
        findings.add_violation(
            "P6",
            f"API node {polls['node_index'][index]} returned version={polls['version'][index]} to a request sent at "
            f"{format_offset(simulation, polls['sent_at_us'][index])}, after version={expected[index]} was received",
        )


def check_common_content(records: Sequence[SubscriberRecord], area_count: int, findings: Findings) -> None:
    """P6: all clients that received a version got the same as-of time and the same bytes for each area."""
    versions = np.unique(np.concatenate([record.updates["version"] for record in records]))
    contents = np.full((len(versions), area_count + 1), -1, np.int64)
    for record in records:
        cells = np.ix_(np.searchsorted(versions, record.updates["version"]), np.append(record.areas, area_count))
        content = np.column_stack([record.digests, record.updates["as_of_us"]])
        for row in np.flatnonzero(((contents[cells] >= 0) & (contents[cells] != content)).any(axis=1)):
            version = record.updates["version"][row]
            findings.add_violation(
                "P6", f"{record.name} and another client received different contents for {version=!s}"
            )
        contents[cells] = content
