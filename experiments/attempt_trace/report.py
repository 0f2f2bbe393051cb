"""Summarizes the traces in a directory. Names with + lie inside other spans, and names with = contain others."""

import itertools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

attempts, rounds = defaultdict(dict), {}
for path in Path(sys.argv[1]).glob("*.jsonl"):
    lines = [json.loads(line) for line in path.read_text().splitlines()[:-1]]
    for (as_of_us, round_count, events), (_, _, following) in itertools.pairwise(lines):
        own = [event for event in following if event[0] == "=estimate"]
        attempts[as_of_us][path.stem] = [event for event in events if event[0] != "=estimate"] + own
        rounds[as_of_us] = round_count
first_s, last_s = map(float, sys.argv[2:4])
busy_us = next(t for t in sorted(attempts) if any(e[0] == "+screen" for w in attempts[t].values() for e in w))
times = [t for t in sorted(attempts) if first_s <= (t - busy_us) / 1e6 <= last_s and t > 1e9]
print(len(times), "attempts; rounds", sorted(Counter(rounds[t] for t in times).items()))
print("span: count; mean wall, CPU; the slowest worker's wall p50/p90/p99, CPU p50/p90/p99")
for name in sorted({event[0] for t in times for events in attempts[t].values() for event in events}):
    rows = [
        np.array([np.sum([(1, e[2] - e[1], e[3]) for e in w if e[0] == name] + [(0, 0, 0)], 0) for w in workers])
        for workers in (attempts[t].values() for t in times)
    ]
    count, wall, cpu = np.mean([row.mean(axis=0) for row in rows], axis=0)
    slowest = np.percentile([row.max(axis=0) for row in rows], [50, 90, 99], axis=0)
    columns = ("/".join(f"{value:.0f}" for value in slowest[:, column]) for column in (1, 2))
    print(f"{name[:12]} {count:.1f} {wall:.1f} {cpu:.1f}", *columns)
for name in ("review", "+request"):
    details = ({e[4] for w in attempts[t].values() for e in w if e[0] == name and e[4]} for t in times)
    print(*(f"{key}={count}" for key, count in Counter(key for keys in details for key in keys).most_common(10)))


def get_longest(time_us, name):
    return max(sum(e[2] - e[1] for e in events if e[0] == name) for events in attempts[time_us].values())


for count in sorted(set(rounds.values())):
    if durations := [get_longest(t, "=estimate") for t in times if rounds[t] == count]:
        print(count, "rounds:", np.percentile(durations, [10, 50, 90]).round())
names = "=estimate", "=frames", "load_frame", "=searches", "condense_model", "=tree", "review", "create_state", "+gc"
print("second rounds", *names)
for t in sorted(sorted(times, key=lambda t: get_longest(t, "=estimate"))[-24:]):
    print(f"{(t - busy_us) / 1e6:.1f}", rounds[t], *(round(get_longest(t, name)) for name in names))
