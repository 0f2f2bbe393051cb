"""Plants one violation of each kind in a record, and requires the checker to report more of that kind than before."""

import copy
import sys
from collections import Counter
from pathlib import Path

import numpy as np

from experiments.promise_check import check
from experiments.promise_check import check_estimates as estimates
from experiments.promise_check.observations import INFERRED, OBSERVED, OVERRIDE_FLAG, Observations


def select_versions(run, start_s, end_s):
    return [item for item in run.versions if start_s <= item.as_of_s <= end_s]


def get_best_version(run):
    return max(run.versions, key=lambda item: np.isfinite(item.cells["value"]).sum() * (not item.setting_kinds))


def get_final_state(run):
    finals = [item[2] for item in run.past_states if item[1] == run.record["final_version"]]
    return max(finals, key=lambda item: np.isfinite(item.cells["value"]).sum())


def get_last_poll(run):
    return [item[4] for item in run.polls if item[3] == 200][-1]


def remove_readings(run):
    run.stored = run.stored[run.stored["sensor"] != run.stored["sensor"][0]]


def change_reading(run):
    run.stored["value"][np.argmax(run.stored["value"])] += 1


def duplicate_reading(run):
    run.stored = np.concatenate([run.stored, run.stored[:1]])


def hide_conflict(run):
    run.flagged_conflicts.pop()


def remove_label(run):
    cells = get_best_version(run).cells
    cells["label"][np.argmax(cells["label"])] = 0


def falsify_value(run):
    middle_s = get_best_version(run).as_of_s
    for snapshot in select_versions(run, middle_s - 2, middle_s + 2):
        snapshot.cells[2] = (900, 1, OBSERVED, 1, 0)


def falsify_past_value(run):
    get_final_state(run).cells[2] = (900, 1, OBSERVED, 1, 0)


def freeze_breaker(run):
    """Keep a tripped breaker closed in every version and on every screen."""
    row = 2 * run.field.operations[0][1]
    for snapshot in (*run.versions, *(item[2] for item in run.past_states)):
        snapshot.breakers["position"][row], snapshot.breakers["label"][row] = 2, OBSERVED
    hashes = {item.version: item.model_hash for item in run.versions}
    for _, version, _, positions in run.record["screens"]:
        positions[run.rows[hashes[version]][2][row]] = 2


def invert_past_breakers(run):
    for _, _, snapshot in run.past_states:
        snapshot.breakers["position"] = (3 - snapshot.breakers["position"]) % 3


def show_outage(run):
    for snapshot in run.versions:
        snapshot.energized["value"][run.field.slack], snapshot.energized["label"][run.field.slack] = 0, OBSERVED


def fill_silent_values(run, label):
    """Keep the last values of the silent gateways."""
    for fault in (item for item in run.field.gateway_faults if item.kind == "silence"):
        for snapshot in select_versions(run, fault.start_s, fault.end_s):
            snapshot.cells["label"][snapshot.cells["label"] == 0] = label
            snapshot.breakers["label"] = label


def swap_versions(run):
    run.versions[10], run.versions[11] = run.versions[11], run.versions[10]


def lower_polled_version(run):
    get_last_poll(run)["version"] -= 50


def tear_version(run):
    run.rereads[0].digests[1] = run.versions[-1].digests[1]


def hide_staleness(run):
    get_last_poll(run).update(as_of=next(item[4]["as_of"] for item in run.polls if item[3] == 200), stale=False)
    time_s, version, _, positions = run.record["screens"][-1]
    run.record["screens"].append((time_s + 6, version, set(), positions))


def change_past_answer(run):
    run.record["answers"].append((run.record["answers"][0][0], "other"))


def change_what_if(run):
    branch_id, version, job = copy.deepcopy(run.record["what_ifs"][0])
    job["result"]["base_state_sha256"] = "other"
    run.record["what_ifs"].append((branch_id, version, job))


def hide_assumptions(run):
    for *_, job in run.record["what_ifs"]:
        job["result"]["assumed_breakers"] = []


def shift_flows(run):
    get_best_version(run).cells["value"][4 * run.field.bus_count :: 4] += 0.3


def alternate_models(run):
    for index, snapshot in enumerate(run.versions):
        snapshot.model_hash = list(run.models)[index % 2]


def accept_revoked_credential(run):
    run.record["accesses"].append((run.field.duration_s, "leaver", "GET", "/v1/status", 200))


def lose_crew_reports(run):
    run.record["audit"] = []
    for *_, reasons in run.record["override_lists"]:
        reasons.clear()


def keep_crew_report(run):
    breaker = run.versions[-1].breakers[1:2]
    breaker["flags"], breaker["label"] = OVERRIDE_FLAG, INFERRED


def invent_event(run):
    event = run.record["events"][0]
    run.record["events"].append(event | {"position": event["previous_position"]})


PLANTS = (
    (remove_readings, check.check_readings, ["P1 lost", "P3 dropped"]),
    (change_reading, check.check_readings, ["P1 lost", "P2 never sent"]),
    (duplicate_reading, check.check_readings, ["P2 counted twice"]),
    (hide_conflict, check.check_readings, ["P2 conflict flags"]),
    (remove_label, estimates.check_labels, ["P4 label"]),
    (falsify_value, estimates.check_false_values, ["P5 false value"]),
    (falsify_past_value, estimates.check_false_values, ["P5 false past value"]),
    (freeze_breaker, estimates.check_positions, ["P5 stale breaker", "P5 wrong position"]),
    (show_outage, estimates.check_positions, ["P5 energization"]),
    (
        lambda run: fill_silent_values(run, OBSERVED),
        estimates.check_evidence,
        ["P5 observed without a reading", "P5 observed without a gateway"],
    ),
    (lambda run: fill_silent_values(run, INFERRED), estimates.check_evidence, ["P5 invented value"]),
    (swap_versions, check.check_order, ["P6 order"]),
    (lower_polled_version, check.check_order, ["P6 poll"]),
    (tear_version, check.check_contents, ["P6 content"]),
    (hide_staleness, check.check_staleness, ["P7 screen", "P7 poll"]),
    (change_past_answer, check.check_contents, ["P8 changed"]),
    (invert_past_breakers, estimates.check_revisions, ["P9 obsolete position"]),
    (change_what_if, check.check_what_ifs, ["P10 changed", "P10 snapshot"]),
    (hide_assumptions, check.check_what_ifs, ["P10 assumptions"]),
    (shift_flows, estimates.check_agreement, ["P11 balance", "P11 tie"]),
    (alternate_models, check.check_contents, ["P13 boundaries", "P13 boundary"]),
    (accept_revoked_credential, check.check_access, ["access"]),
    (lose_crew_reports, estimates.check_crew_reports, ["crew report missing", "crew report not audited"]),
    (keep_crew_report, estimates.check_crew_reports, ["crew report still applied"]),
    (invent_event, check.check_events, ["breaker event"]),
)


def main():
    original, baselines, missed = Observations(Path(sys.argv[1])), {}, []
    for plant, run_check, kinds in PLANTS:
        if run_check not in baselines:
            baselines[run_check] = set(run_check(original, Counter()))
        shared = (original.field, original.gateway_records, original.record["versions"], original.sent)
        run = copy.deepcopy(original, {id(item): item for item in shared})
        plant(run)
        found = {text.partition(":")[0] for text in set(run_check(run, Counter())) - baselines[run_check]}
        missed += [kind for kind in kinds if kind not in found]
    print(f"{len(PLANTS)} plants, {sum(len(item[2]) for item in PLANTS)} expected findings, {missed=}")
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main())
