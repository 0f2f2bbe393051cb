"""Checks states against the ground truth and the sent readings. It exempts only the branch of a false crew report."""

import numpy as np
from scipy import sparse

from experiments.promise_check.field import BASE_MVA
from experiments.promise_check.gateways import TICK_S
from experiments.promise_check.observations import INFERRED, OBSERVED, OVERRIDE_FLAG, UNKNOWN
from experiments.promise_check.readings import find_conflicts
from gridtwin.model.state import Reason, SettingKind

MAX_AGE_S = 5.0
MAX_FALSE_S = 1.0
AGREEMENT_MVA = 0.1 * 2**0.5
VOLTAGE_ROUNDING_PU = 2e-6
OBSERVABILITY_SAMPLE_COUNT = 25


def list_snapshots(run):
    return [*run.versions, *(item[2] for item in run.past_states)]


def list_unrefuted_reports(run, snapshot):
    """Return the breakers of false crew reports, until 1 s after their gateway's next scan was acknowledged."""
    return [row for row, start_s, end_s in run.false_reports if start_s - 0.5 < snapshot.as_of_s < end_s + MAX_FALSE_S]


def find_false_cells(run, snapshot, window_s):
    field, cells = run.field, snapshot.cells
    limits = np.concatenate([np.tile([0.01, np.inf, 5, 5], field.bus_count), np.full(4 * field.branch_count, 5)])
    errors = np.abs(run.get_truths(snapshot.as_of_s, window_s)[:, : field.cell_count] - cells["value"]).min(axis=0)
    for row in list_unrefuted_reports(run, snapshot):
        errors.reshape(-1, 4)[field.bus_count + row // 2] = 0
    return np.flatnonzero(errors > np.maximum(6 * cells["sigma"], limits))


def find_wrong_positions(run, snapshot, positions, time_s, window_s):
    truths = run.get_truths(time_s, window_s)[:, run.field.cell_count :]
    exempt = list_unrefuted_reports(run, snapshot)
    return np.setdiff1d(np.flatnonzero((positions != 0) & (truths != positions).all(axis=0)), exempt)


def find_wrong_energization(run, snapshot, time_s, window_s):
    truths = run.get_truths(time_s, window_s)[:, : 4 * run.field.bus_count : 4] > 0
    return np.flatnonzero(
        (snapshot.energized["label"] != UNKNOWN) & (truths != snapshot.energized["value"]).all(axis=0)
    )


def check_labels(run, counts):
    for snapshot in list_snapshots(run):
        cells, breakers = snapshot.cells, snapshot.breakers
        has_mismatch = any((np.isnan(cells[name]) != (cells["label"] == UNKNOWN)).any() for name in ("value", "sigma"))
        if has_mismatch or ((breakers["position"] == 0) != (breakers["label"] == UNKNOWN)).any():
            yield f"P4 label: version={snapshot.version} has a number without a label, or the reverse"
    for *_, status, body in run.polls:
        if status == 200 and not {"version", "as_of", "stale"} <= set(body):
            yield f"P4 response: only {list(body)}"
        elif status != 200 and (status not in (429, 503) or "retry_after_s" not in body["error"]):
            yield f"P4 error: {status} {body}"
        for element in (item for table in ("buses", "branches", "breakers") for item in body.get(table, ())):
            for cell in (item for item in element.values() if isinstance(item, dict)):
                counts["json_values"] += 1
                if (cell["value"] is None) != (cell["label"] == "unknown"):
                    yield f"P4 JSON: {cell}"


def measure_largest_residual(run, snapshot):
    """Compare each meter's newest reading. The requirements exempt an error that no reading contradicts by 6 sigma."""
    ages_s = snapshot.as_of_s + run.start_s - run.sent["time_us"] / 1e6
    newest = {row[0]: row[2] for row in run.sent[(ages_s >= 0) & (ages_s <= MAX_AGE_S)].tolist()}
    meters = ((run.field.sensors[index], value) for index, value in newest.items() if run.field.sensors[index].sigma)
    return np.nanmax([abs(snapshot.cells["value"][meter.signal] - value) / meter.sigma for meter, value in meters])


def check_false_values(run, counts):
    """A false value lasts from its first version's as-of time to its last one's."""
    since_s, longest = {}, {}
    for snapshot in run.versions:
        cells = find_false_cells(run, snapshot, MAX_AGE_S).tolist()
        counts["published_values"] += int(np.isfinite(snapshot.cells["value"]).sum())
        counts["false_values"] += len(cells)
        since_s = {cell: since_s.get(cell, snapshot.as_of_s) for cell in cells}
        for cell, start_s in since_s.items():
            longest[start_s] = snapshot.as_of_s - start_s, run.describe_cell(snapshot, cell)
    counts["longest_false_value_s"] = round(max(longest.values(), default=[0])[0], 2)
    for duration_s, text in longest.values():
        if duration_s > MAX_FALSE_S:
            yield f"P5 false value: for {duration_s:.2f} s, {text}"
    for _, _, snapshot in run.past_states:
        if len(cells := find_false_cells(run, snapshot, MAX_AGE_S)):
            text, residual = run.describe_cell(snapshot, cells[0]), measure_largest_residual(run, snapshot)
            yield f"P5 false past value: {len(cells)}, such as {text}; readings fit within {residual:.1f} sigma"


def check_positions(run, counts):
    """A gateway notices an operation at its next tick, from which the 5 s count."""
    versions, window_s = {item.version: item for item in run.versions}, MAX_AGE_S + TICK_S
    for time_s, version, stale_areas, positions in run.record["screens"]:
        snapshot, counts["screens"] = versions[version], counts["screens"] + 1
        rows = find_wrong_positions(run, snapshot, positions[run.rows[snapshot.model_hash][2]], time_s, window_s)
        if rows := [int(r) for r in rows if run.list_areas(snapshot.model_hash, 2)[r] not in stale_areas]:
            yield f"P5 stale breaker: shown at {time_s=:.2f} {version=} {rows=} {snapshot.breakers[rows[0]]}"
        rows = find_wrong_energization(run, snapshot, time_s, window_s)
        if rows := [int(r) for r in rows if run.list_areas(snapshot.model_hash, 0)[r] not in stale_areas]:
            context = f"{time_s=:.2f} {version=} as_of_s={snapshot.as_of_s:.2f} {rows=}"
            yield f"P5 energization: shown at {context} {snapshot.energized[rows[0]]}"
    for snapshot in list_snapshots(run):
        rows = find_wrong_positions(run, snapshot, snapshot.breakers["position"], snapshot.as_of_s, window_s)
        buses = find_wrong_energization(run, snapshot, snapshot.as_of_s, window_s)
        if len(rows) or len(buses):
            yield f"P5 wrong position: version={snapshot.version} as_of_s={snapshot.as_of_s:.2f} {rows=} {buses=}"


def find_delivery_times(run, gateways, sent_s):
    """Return the earliest time at which the cluster can have had what was handed to a client at `sent_s`."""
    for fault in (item for item in run.field.gateway_faults if item.kind == "silence"):
        is_held = np.isin(gateways, list(fault.delays_s)) & (sent_s > fault.start_s + 0.5) & (sent_s < fault.end_s)
        sent_s = np.where(is_held, fault.end_s, sent_s)
    return sent_s


def find_undetermined_cells(run, snapshot, is_fresh):
    """Return the inferred cells that vary on the null space of the fresh readings and the zero injections."""
    field, cells, size = run.field, snapshot.cells, 4 * run.field.bus_count
    is_zero = np.isin(cells["reason"], (Reason.BREAKER_OPEN, Reason.DE_ENERGIZED)) & (cells["label"] != UNKNOWN)
    truth = run.get_truths(snapshot.as_of_s, 0)[0]
    voltages = np.where(truth[:size:4] > 0, truth[:size:4], 1) * np.exp(1j * np.radians(truth[1:size:4]))
    matrices = field.build_admittances(~is_zero[size::4] & ~is_zero[size + 2 :: 4])
    buses, jacobian = np.arange(field.bus_count), np.zeros((field.cell_count, 2 * field.bus_count))
    jacobian[4 * buses, field.bus_count + buses] = 1
    targets = (4 * buses + 2, np.arange(size, field.cell_count, 4), np.arange(size + 2, field.cell_count, 4))
    for matrix, terminals, rows in zip(matrices, (buses, *field.ends.T), targets, strict=True):
        derivatives = sparse.hstack(field.differentiate_power(matrix, terminals, voltages)).toarray()
        jacobian[rows], jacobian[rows + 1] = derivatives.real, derivatives.imag
    jacobian /= np.maximum(np.linalg.norm(jacobian, axis=1, keepdims=True), 1e-9)
    is_known = is_fresh | is_zero
    is_known[2:size:4] |= field.is_zero_injection
    is_known[3:size:4] |= field.is_zero_injection
    known = sparse.csr_array(jacobian[is_known])
    eigenvalues, vectors = np.linalg.eigh((known.T @ known).toarray())
    freedom = np.linalg.norm(sparse.csr_array(jacobian) @ vectors[:, eigenvalues < 1e-13], axis=1)
    return np.flatnonzero((freedom > 0.02) & (cells["label"] == INFERRED))


def check_evidence(run, counts):
    """An observed value needs a fresh reading, and an inferred one fresh readings that determine it."""
    field, sent, samples = run.field, run.sent[np.argsort(run.sent["time_us"])], []
    signals, gateways = (np.array([getattr(item, name) for item in field.sensors]) for name in ("signal", "gateway"))
    in_model = [np.array([variant in item.models for item in field.sensors]) for variant in (0, 1)]
    times_s = sent["time_us"] / 1e6 - run.start_s
    delivered_s = find_delivery_times(run, gateways[sent["sensor"]], sent["at_s"])
    claims = np.array([(row[0], row[1], row[5] / 1e6 - run.start_s) for row in run.gateway_records["sent"] if row[5]])
    if run.record["mode"] != "encoded":  # GatewayClient makes its own claims, at the time that they name.
        ends = [(row[7] / 1e6 - run.start_s, row[1]) for row in run.gateway_records["acknowledged"]]
        claims = np.vstack([claims, np.array(ends)[:, [0, 1, 0]]])
    claims[:, 0] = find_delivery_times(run, claims[:, 1], claims[:, 0])
    for snapshot in list_snapshots(run):
        window = slice(*np.searchsorted(times_s, [snapshot.as_of_s - MAX_AGE_S - 1e-4, snapshot.as_of_s + 1e-4]))
        sensors = sent["sensor"][window][delivered_s[window] <= snapshot.received_s]
        is_fresh = np.zeros(field.signals.shape[1], bool)
        is_fresh[signals[sensors[in_model[run.variants[snapshot.model_hash]][sensors]]]] = True
        is_fresh = is_fresh[: field.cell_count]
        if len(cells := np.flatnonzero((snapshot.cells["label"] == OBSERVED) & ~is_fresh)):
            yield f"P5 observed without a reading: {len(cells)}, such as {run.describe_cell(snapshot, cells[0])}"
        is_recent = (claims[:, 0] <= snapshot.received_s) & (claims[:, 2] >= snapshot.as_of_s - MAX_AGE_S - 2 * TICK_S)
        is_reported = np.isin(field.bus_gateways[field.ends.ravel()], claims[is_recent, 1])
        if len(rows := np.flatnonzero((snapshot.breakers["label"] == OBSERVED) & ~is_reported)):
            yield f"P5 observed without a gateway: version={snapshot.version} as_of_s={snapshot.as_of_s:.2f} {rows=}"
        samples.append((int(((snapshot.cells["label"] == INFERRED) & ~is_fresh).sum()), is_fresh, snapshot))
    # The states with the most inferred values for their readings, and an even sample of those that lack readings.
    order = sorted(range(len(samples)), key=lambda index: -samples[index][0] / (1 + samples[index][1].sum()))
    most_count = max(item[1].sum() for item in samples)
    sparse_indices = [index for index, item in enumerate(samples) if item[1].sum() < 0.95 * most_count]
    step = max(len(sparse_indices) // OBSERVABILITY_SAMPLE_COUNT, 1)
    for index in {*order[:3], *sparse_indices[::step]}:
        _, is_fresh, snapshot = samples[index]
        counts["observability_samples"] += 1
        if len(cells := find_undetermined_cells(run, snapshot, is_fresh)):
            yield f"P5 invented value: {len(cells)}, such as {run.describe_cell(snapshot, cells[0])}"


def check_agreement(run, counts):
    field, size = run.field, 4 * run.field.bus_count
    end_matrices = field.build_admittances(np.ones(field.branch_count))[1:]
    for snapshot in list_snapshots(run):
        counts["states_with_estimated_parameters"] += bool(snapshot.setting_kinds)
        if SettingKind.SHUNT_MVAR in snapshot.setting_kinds:
            counts["states_with_estimated_shunts"] += 1
            continue
        magnitudes, angles, p_mw, q_mvar = snapshot.cells["value"][:size].reshape(-1, 4).T
        flows = snapshot.cells["value"][size:].copy().view(complex).reshape(-1, 2)
        balance = np.nan_to_num(magnitudes**2 * field.shunts.conj() * BASE_MVA, nan=0) - p_mw - 1j * q_mvar
        balance[np.isnan(magnitudes) & (field.shunts != 0)] = np.nan
        np.add.at(balance, field.ends.ravel(), flows.ravel())
        context = f"version={snapshot.version} as_of_s={snapshot.as_of_s:.2f}"
        if (errors := np.nan_to_num(np.abs(balance))).max() > AGREEMENT_MVA:
            yield f"P11 balance: {context} bus {errors.argmax()} is off by {errors.max():.2f} MVA"
        voltages, areas = magnitudes * np.exp(1j * np.radians(angles)), run.list_areas(snapshot.model_hash, 0)
        currents = np.column_stack([matrix @ voltages for matrix in end_matrices])
        errors = np.nan_to_num(np.abs(voltages[field.ends] * currents.conj() * BASE_MVA - flows)).max(axis=1)
        errors -= VOLTAGE_ROUNDING_PU * BASE_MVA / np.abs(field.branch[:, 3])
        errors *= (snapshot.cells["reason"][size:].reshape(-1, 4) != Reason.BREAKER_OPEN).all(axis=1)
        errors *= areas[field.ends[:, 0]] != areas[field.ends[:, 1]]
        if errors.max() > AGREEMENT_MVA and not snapshot.setting_kinds:
            yield f"P11 tie: {context} branch {errors.argmax()} is off by {errors.max():.2f} MVA"


def check_revisions(run, counts):
    """Once every reading has arrived, a past state shows its own time, unless a gateway process was stopped then."""
    ticks = np.array([(row[1], row[5] / 1e6 - run.start_s) for row in run.gateway_records["sent"] if row[5]])
    kills_s = [item[0] for item in run.record["faults"] if item[2] == "kill" and item[3].startswith("gateways")]
    conflicts = [(sensor, time_us / 1e6 - run.start_s) for sensor, time_us in find_conflicts(run.acknowledged)]
    for time_s, known_at, snapshot in run.past_states:
        if snapshot.version != known_at or abs(snapshot.as_of_s - time_s) > 1e-5:
            yield f"P4 past state: {time_s=} {known_at=} names version={snapshot.version} as_of_s={snapshot.as_of_s}"
        is_stopped = any(-3 < time_s - kill_s < 1 for kill_s in kills_s) or any(
            len(set(ticks[(end_s - 0.5 < ticks[:, 1]) & (ticks[:, 1] <= end_s), 0])) < run.field.gateway_count
            for end_s in np.arange(time_s - 2, time_s + 0.1, 0.5)
        )
        if known_at != run.record["final_version"] or is_stopped:
            continue
        counts["revised_states"] += 1
        if (known_share := np.isfinite(snapshot.cells["value"]).mean()) < 0.9:
            yield f"P9 unknown: {time_s=} {known_share=:.2f}"
        if len(rows := find_wrong_positions(run, snapshot, snapshot.breakers["position"], time_s, 0.5)):
            yield f"P9 obsolete position: {time_s=} {rows=} {snapshot.breakers[rows[0]]}"
        if len(cells := find_false_cells(run, snapshot, 1.2)):
            yield f"P9 obsolete value: {len(cells)}, such as {run.describe_cell(snapshot, cells[0])}"
        for sensor in (sensor for sensor, conflict_s in conflicts if 0.019 < time_s - conflict_s < 0.021):
            counts["states_at_conflicts"] += 1
            if snapshot.cells["label"][signal := run.field.sensors[sensor].signal] == OBSERVED:
                yield f"P2 trusted conflict: {run.describe_cell(snapshot, signal)}"


def check_crew_reports(run, counts):
    reports = run.record["crew_reports"]
    for report in (item for item in reports if "acknowledged_s" in item):
        counts["crew_reports"] += 1
        end_s = min(report["expiry_s"], report.get("withdrawal_sent_s", np.inf))
        for sent_s, received_s, reasons in run.record["override_lists"]:
            if report["acknowledged_s"] <= sent_s and received_s < end_s - 0.1 and report["reason"] not in reasons:
                yield f"crew report missing: at {sent_s=:.2f} {report}"
            if sent_s >= report.get("withdrawn_s", report["expiry_s"] + 5) and report["reason"] in reasons:
                yield f"crew report still listed: at {sent_s=:.2f} {report}"
        if not any(f'"{report["reason"]}"' in body for body in run.record["audit"]):
            yield f"crew report not audited: {report}"
    for snapshot in list_snapshots(run):
        for row in np.flatnonzero(
            (snapshot.breakers["flags"] & OVERRIDE_FLAG != 0) & (snapshot.breakers["label"] != 0)
        ):
            counts["shown_crew_reports"] += 1
            ends_s = [r.get("withdrawn_s", r.get("expiry_s", np.inf)) for r in reports if r["breaker"] == row]
            if snapshot.as_of_s > max(ends_s, default=-np.inf) + 0.05:
                yield f"crew report still applied: version={snapshot.version} as_of_s={snapshot.as_of_s:.2f} {row=}"
