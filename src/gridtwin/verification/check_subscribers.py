"""Checks and figures from what subscribed clients and plain HTTP requests received."""

from collections.abc import Sequence

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.system import System
from gridtwin.simulator.simulation import CorruptionKind, Simulation, Truth
from gridtwin.verification.records import SubscriberRecord
from gridtwin.verification.summary import Findings

STALE_AFTER_US = 5_000_000
CLOCK_TOLERANCE_US = 50_000
"""For the difference between a client's wall clock and the cluster's."""
CERTAINLY_CURRENT_US = 2_000_000
"""A version whose as-of time is less than this ago must not be shown as stale."""
MAX_FUTURE_US = 1_000_000
MAX_WRONG_BREAKER_S = 5.0
CONTRADICTING_FLOW_SIGMAS = 10.0
"""In sigmas of the mean of all active power readings on the branch."""


def format_offset(simulation: Simulation, time_us: int | np.integer) -> str:
    """Return a time as seconds after the warm-up, as scenarios state it."""
    return f"t={(time_us - simulation.measurement_start_us) / 1e6:.2f}s"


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


def _supplies_voltage_sensor(system: System, truth: Truth, branch: int) -> bool:
    """Return whether opening `branch` would de-energize a bus that has a voltage sensor."""
    from gridtwin.verification.network import find_components

    grid, is_connected = system.grid, truth.is_closed[:, 0] & truth.is_closed[:, 1]
    is_connected[branch] = False
    island = find_components(grid, is_connected)
    is_supplied = np.isin(island, island[grid.generators.bus_index[grid.generators.is_in_service]])
    measured_bus = system.sensors.element_index[system.sensors.kind == SensorKind.VOLTAGE_PU]
    return bool((truth.is_energized & ~is_supplied)[measured_bus].any())


def is_wrong_status_undetectable(simulation: Simulation, period: np.void) -> bool:
    """Return whether the breaker reports a wrong position that no other reading contradicts.

    That holds for a closed breaker without a significant measured flow and without a measured voltage that depends on
    it, and for an open one whose branch is open at the other end too or has no voltage difference to drive such a flow.
    """
    system, breaker = simulation.system, int(period["breaker_index"])
    corruptions = simulation.get_corruptions()
    is_cause = corruptions["kind"] == CorruptionKind.WRONG_STATUS
    is_cause &= (corruptions["start_us"] <= period["end_us"]) & (period["start_us"] <= corruptions["end_us"])
    if breaker not in system.sensor_target_index[corruptions["sensor_index"][is_cause]]:
        return False
    sensors, branches, branch = system.sensors, system.grid.branches, system.breakers.branch_index[breaker]
    is_flow_sensor = (sensors.kind == SensorKind.P_FLOW_MW) & (sensors.element_index == branch)
    fused_sigma_mw = max(np.sum(sensors.sigma[is_flow_sensor] ** -2.0), 1e-30) ** -0.5
    truth = simulation.get_truth(int(period["start_us"] + period["end_us"]) // 2)
    flow_mva = abs(truth.branches[branch, 2 * system.breakers.side[breaker]])
    if truth.is_closed[branch].all() and _supplies_voltage_sensor(system, truth, branch):
        return False
    if truth.breaker_positions[breaker] == Position.OPEN and truth.is_closed[branch].any():
        ends = truth.buses[[branches.from_bus_index[branch], branches.to_bus_index[branch]]]
        voltage = ends[:, 0] * np.exp(1j * np.radians(np.nan_to_num(ends[:, 1])))
        tap = branches.ratio[branch] * np.exp(1j * np.radians(branches.shift_deg[branch]))
        impedance = max(np.hypot(branches.resistance_pu[branch], branches.reactance_pu[branch]), 1e-3)
        flow_mva = abs(voltage[0] / tap - voltage[1]) / impedance * system.grid.base_mva
    return bool(flow_mva < CONTRADICTING_FLOW_SIGMAS * fused_sigma_mw)


def check_wrong_breakers(simulation: Simulation, record: SubscriberRecord, findings: Findings) -> None:
    findings.mark_checked("P5")
    findings.add_maximum("wrong_breaker_max_s", 0.0)
    periods = record.wrong_breakers[record.wrong_breakers["end_us"] >= simulation.measurement_start_us]
    durations_s = (periods["end_us"] - periods["start_us"]) / 1e6
    system = simulation.system
    for index in np.argsort(-durations_s):
        period, duration_s = periods[index], durations_s[index]
        if is_wrong_status_undetectable(simulation, period):
            findings.add_maximum("undetectable_wrong_breaker_max_s", duration_s)
            continue
        findings.add_maximum("wrong_breaker_max_s", duration_s)
        if duration_s <= MAX_WRONG_BREAKER_S:
            return
        breaker_id = system.sensors.id[system.breakers.sensor_index[period["breaker_index"]]].decode()
        findings.add_violation(
            "P5",
            f"{record.name} showed breaker {breaker_id} (index {period['breaker_index']}) in the wrong position for "
            f"{duration_s:.2f} s from {format_offset(simulation, period['start_us'])}",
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
