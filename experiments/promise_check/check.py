"""Checks a directory of `record.py` against the promises. It shares nothing with `gridtwin.verification`.

The exit status is 1 if there is a finding.
"""

import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np

from experiments.promise_check import check_estimates as estimates
from experiments.promise_check.check_estimates import MAX_AGE_S
from experiments.promise_check.observations import UNKNOWN, Observations
from experiments.promise_check.readings import find_conflicts
from gridtwin.model.times import parse_time

SPOOL_DELAY_S = 1.5
"""A gateway's crash may lose the unacknowledged readings of "about the last second"."""
REVOCATION_DELAY_S = 1.0


def collect_triples(readings):
    return set(readings[["sensor", "time_us", "value"]].tolist())


def check_readings(run, counts):
    sent, acknowledged, stored = map(collect_triples, (run.sent, run.acknowledged, run.stored))
    counts["acknowledged_readings"], counts["flagged_readings"] = (
        len(acknowledged),
        int((run.stored["quality"] > 0).sum()),
    )
    counts["resent_readings"], counts["refusals"] = len(run.sent) - len(sent), len(run.gateway_records["refused"])
    if missing := acknowledged - stored:
        yield f"P1 lost: {len(missing)} acknowledged readings, such as {min(missing)}"
    if len(stored) < len(run.stored):
        yield f"P2 counted twice: {len(run.stored) - len(stored)} readings"
    # GatewayClient repeats positions by itself.
    if extra := [item for item in stored - sent if run.field.sensors[item[0]].kind != "breaker"]:
        yield f"P2 never sent: {len(extra)} readings, such as {min(extra)}"
    conflicts = set(find_conflicts(np.sort(run.stored, order=["sensor", "time_us", "value"])))
    counts["conflicts"] = len(conflicts)
    if conflicts != run.flagged_conflicts:
        yield f"P2 conflict flags: {sorted(conflicts ^ run.flagged_conflicts)[:3]}"
    kills_s = [item[0] for item in run.record["faults"] if item[2] == "kill" and item[3].startswith("gateways")]
    dropped = sent - stored
    is_candidate = np.isin(run.sent["time_us"], [item[1] for item in dropped])
    sent_s = {row[:3]: row[4] for row in run.sent[is_candidate].tolist()}
    counts["unacknowledged_readings_lost_in_crashes"] = len(dropped)
    if late := [r for r in dropped if not any(-0.2 < kill_s - sent_s[r] < SPOOL_DELAY_S for kill_s in kills_s)]:
        times_s = sorted({round(sent_s[item], 1) for item in late})
        yield f"P3 dropped: {len(late)} readings, sent at {times_s}"
    counts["invalid_readings"], counts["rejections"] = (
        len(run.gateway_records[key]) for key in ("invalid", "rejected")
    )
    for time_s, _, message, is_whole_batch in run.gateway_records["rejected"]:
        if is_whole_batch or not message:
            yield f"P3 rejection: {time_s=:.2f} {message=} {is_whole_batch=}"
    if any(run.record["sender_exits"]):
        yield f"P3 unanswered: the gateway processes ended with {run.record['sender_exits']}"


def check_order(run, counts):
    for snapshots in (run.versions, run.partial_versions):
        for first, second in pairwise(snapshots):
            if second.version <= first.version or second.as_of_s < first.as_of_s:
                yield f"P6 order: version={second.version} follows version={first.version}"
    polls = [(item[0], item[1], item[4]["version"]) for item in run.polls if item[3] == 200]
    seen = [(item.received_s, item.version) for item in (*run.versions, *run.partial_versions)]
    seen = np.array(sorted([(-np.inf, 0), *seen, *(item[1:] for item in polls)]))
    highest, counts["polls"] = np.maximum.accumulate(seen[:, 1]), len(polls)
    for sent_s, _, version in polls:
        if version < (earlier := highest[np.searchsorted(seen[:, 0], sent_s) - 1]):
            yield f"P6 poll: {version=} at {sent_s=:.2f}, after a client saw {earlier}"


def check_contents(run, counts):
    contents, versions = {}, {item.version: item for item in run.versions}
    for snapshot in (*run.versions, *run.partial_versions, *run.rereads):
        for area, digest in snapshot.digests.items():
            content = digest, snapshot.as_of_s, snapshot.model_hash
            counts["compared_areas"] += (snapshot.version, area) in contents
            if contents.setdefault((snapshot.version, area), content) != content:
                yield f"P6 content: version={snapshot.version} {area=} has two contents"
    for body in (item[4] for item in run.polls if "buses" in item[4] and item[4]["version"] in versions):
        buses = [item for item in body["buses"] if item["id"] <= run.field.bus[-1, 0]]
        rows = np.searchsorted(run.field.bus[:, 0], [item["id"] for item in buses])
        values = np.array([item["p_injection_mw"]["value"] for item in buses], float)
        if not np.allclose(values, versions[body["version"]].cells["value"][4 * rows + 2], atol=2e-3, equal_nan=True):
            yield f"P6 JSON: version={body['version']} differs from the subscription"
    answers = [*run.record["answers"], *((("state", *item[:2]), item[2].digests) for item in run.past_states)]
    for key, digest in answers:
        counts["repeated_answers"] += key in contents
        if contents.setdefault(key, digest) != digest:
            yield f"P8 changed: {key}"
    hashes = [first.model_hash for first, second in pairwise(run.versions) if first.model_hash != second.model_hash]
    steps = {"model": 1, "shards": 2}
    commands = [item[2] for item in run.record["commands"] if {"apply", "move"} & set(item[2])]
    counts["model_changes"] = len(hashes)
    if len(hashes) > sum(steps[item[0]] for item in commands):
        yield f"P13 boundaries: {len(hashes)} changes of the model for {len(commands)} commands"
    for _, _, command, exit_code, output in run.record["commands"]:
        if command[:2] == ["model", "apply"] and exit_code == 0 and "is active from version" in output:
            name, *_, version = output.rpartition("Model ")[2].splitlines()[0].split()
            index = np.searchsorted(list(versions), int(version))
            if run.versions[index].model_hash != name or run.versions[index - 1].model_hash == name:
                yield f"P13 boundary: {version=} is not the first with model {name}"


def check_staleness(run, counts):
    order = np.argsort(run.acknowledged["at_s"])
    acknowledged_s = run.acknowledged["at_s"][order]
    newest_s = np.maximum.accumulate(run.acknowledged["time_us"][order]) / 1e6 - run.start_s
    versions = {item.version: item for item in run.versions}
    claims = [
        (
            time_s,
            min(versions[version].as_of_s, versions[version].received_s),
            len(stale) == len(versions[version].digests),
        )
        for time_s, version, stale, _ in run.record["screens"]
    ]
    for time_s, as_of_s, is_stale in claims:
        if not is_stale and time_s - as_of_s > MAX_AGE_S + 0.01:
            yield f"P7 screen: {as_of_s=:.2f} is current at {time_s=:.2f}"
    for sent_s, _, _, status, body in run.polls:
        if status == 200:
            claims.append((sent_s, as_of_s := parse_time(body["as_of"]) / 1e6 - run.start_s, body["stale"]))
            index = np.searchsorted(acknowledged_s, sent_s) - 1
            if index >= 0 and not body["stale"] and newest_s[index] - as_of_s > MAX_AGE_S:
                yield f"P7 poll: {as_of_s=:.2f} is current at {sent_s=:.2f}"
    counts["stale_observations"] = sum(item[2] for item in claims)


def check_what_ifs(run, counts):
    versions, results = {item.version: item for item in run.versions}, {}
    for branch_id, version, job in run.record["what_ifs"]:
        result, snapshot, context = job["result"], versions[version], f"{branch_id=} {version=}"
        if result is None:
            yield f"P10 no result: {context} {job['status']} {job['error']}"
            continue
        counts["repeated_what_ifs"] += (branch_id, version) in results
        if results.setdefault((branch_id, version), result) != result:
            yield f"P10 changed: {context}"
        if (job["version"], result["version"], result["base_state_sha256"]) != (
            version,
            version,
            snapshot.what_if_digest,
        ):
            yield f"P10 snapshot: {context} ran on another state"
        unknown = {f"cb-{row}" for row in np.flatnonzero(snapshot.breakers["label"] == UNKNOWN)}
        listed = {item["id"] for item in result["assumed_breakers"]}
        if not result["cannot_answer"] and unknown - listed:
            yield f"P10 assumptions: {context} lists {len(listed)} of {len(unknown)} unknown breakers"


def check_access(run, counts):
    """A running node that has not confirmed a revocation is named by the command, and may accept the credential."""
    revocations = [item for item in run.record["commands"] if "revoke" in item[2] and item[3] == 0]
    revoked_s = revocations[0][1] + REVOCATION_DELAY_S if revocations else np.inf
    for sent_s, role, method, path, status in run.record["accesses"]:
        if role != "leaver" or sent_s > revoked_s:
            counts["forbidden_requests"] += 1
            if status not in (401, 403, 429, 503):
                yield f"access: {role=} got {status} for {method} {path} at {sent_s=:.2f}"


def check_events(run, counts):
    """Every listed event is a real operation, which has one at each end."""
    counts["operations"] = len(run.field.operations)
    for event in run.record["events"]:
        branch, counts["breaker_events"] = int(event["breaker_id"][3:]) // 2, counts["breaker_events"] + 1
        start_s, end_s = (parse_time(event[name]) / 1e6 - run.start_s for name in ("earliest_time", "event_time"))
        operations = [item for item in run.field.operations if item[1:] == (branch, event["position"] == "closed")]
        # A pause of up to 2 s opens no gap, and this gateway dates a change when it notices it.
        if not any(start_s - 2.5 <= item[0] <= end_s for item in operations):
            yield f"breaker event: no operation explains {event} from {start_s=:.2f} to {end_s=:.2f}"


CHECKS = (
    *(check_readings, check_order, check_contents, check_staleness, check_what_ifs, check_access, check_events),
    *(estimates.check_labels, estimates.check_false_values, estimates.check_positions, estimates.check_evidence),
    *(estimates.check_agreement, estimates.check_revisions, estimates.check_crew_reports),
)


def main():
    run, counts, findings = Observations(Path(sys.argv[1])), Counter(), defaultdict(list)
    for check in CHECKS:
        for text in dict.fromkeys(check(run, counts)):
            findings[text.partition(":")[0]].append(text)
    record, times_s = run.record, np.array([item.received_s for item in run.versions])
    print(f"mode={record['mode']} versions={len(run.versions)} past_states={len(run.past_states)}", dict(counts))
    print(
        "gateway faults:",
        *(f"{f.kind} {f.start_s:.0f}-{f.end_s:.0f} x{len(f.delays_s)};" for f in run.field.gateway_faults),
    )
    print(f"{len(record['faults'])} faults:", *(" ".join(map(str, item)) + ";" for item in sorted(record["faults"])))
    print("version gaps:", *(f"{start:.1f}+{end - start:.1f}" for start, end in pairwise(times_s) if end - start > 2))
    shares = [np.isfinite(item.cells["value"]).mean() for item in run.versions]
    print("share of known values, percentiles 10, 50, 90:", np.percentile(shares, [10, 50, 90]).round(3))
    for start_s, end_s, command, exit_code, output in record["commands"]:
        print(f"{start_s:.0f}-{end_s:.0f} s", *command[:2], f"{exit_code=}", output[-400:] if exit_code else "")
    for name in ("errors", "exits", "unhealthy", "client_failures"):
        print(f"{len(record[name])} {name}:", *(str(item)[:220] for item in record[name][:4]), sep="\n  ")
    for name, texts in findings.items():
        print(f"FINDING {name}: {len(texts)}", *(text[:260] for text in texts[:: max(len(texts) // 6, 1)]), sep="\n  ")
    return bool(findings)


if __name__ == "__main__":
    sys.exit(main())
