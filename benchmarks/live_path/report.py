"""Prints where the time of a traced run went. Usage: report.py RUN_DIRECTORY [SECTION...]. Times are in ms."""

import json
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np

WORKER_PHASES = {
    "request": "received",
    "frames": "fetched",
    "load": "loaded",
    "condense": "condensed",
    "tree": "solved",
    "labels": "labelled",
    "store": "stored",
}
"""Each phase and the mark that ends it. Further rounds count as labels."""
STEP_MARKS = (
    *("started", "building", "fetched", "solved", "labelled"),
    *("encoded", "stored", "swapped", "committed", "served"),
)
"""`building` is of each replica's first response; the column `first` has the earliest replica's. The column `disk` has
the longest synchronous write since the last flush, and `previous` the end of the previous version's solve."""
PARTS = (
    *(("building", "built"), ("received", "fetched"), ("labelled", "encoded"), ("encoded", "stored")),
    *(("committing", "swapped"), ("swapped", "committed"), ("notified", "served")),
)
SLOWEST_STEP_COUNT = 6
STALL_PERIOD_S = 2.0
WALL, CPU, SYSTEM, QUEUED, SEARCH = range(5)
FIGURES = {
    "p50": "freshness_p50_ms",
    "p99": "freshness_p99_ms",
    "breaker": "breaker_freshness_p99_ms",
    "area": "worst_area_freshness_p95_ms",
    "gap": "max_version_gap_ms",
    "versions": "version_count",
    "ack50": "acknowledgement_p50_ms",
    "ack99": "acknowledgement_p99_ms",
    "never": "never_shown_sample_count",
    "GiB": "server_memory_gib",
    "error": "error_ratio",
    "median_error": "median_error_ratio",
    "coverage": "coverage",
    "3sigma": "three_sigma_fraction",
    "whatif50": "what_if_p50_s",
    "whatif95": "what_if_p95_s",
    "history50": "history_p50_s",
    "history95": "history_p95_s",
    "missing": "max_missing_fraction",
    "recovery": "core_limit_recovery_s",
    "violations": "violation_count",
    "cores": "server_cores",
    **{role: f"role_{role}_cores" for role in ("log", "worker", "etcd", "api", "history", "whatif")},
    **{part: f"{part}_cores" for part in ("gateways", "stolen")},
}


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]


def format_row(values):
    return " ".join(f"{value:.0f}" for value in values)


class Trace:
    def __init__(self, directory):
        self.directory = directory
        self.clients = [item for path in directory.glob("clients-*.jsonl") for item in read_lines(path)]
        self.start_us, self.end_us = self.clients[0]["interval_us"]
        self.marks = defaultdict(lambda: defaultdict(dict))
        """By as-of time, name and node: the counters of the first such mark."""
        self.writes, self.write_intervals = defaultdict(list), []
        self.pauses, self.round_counts = defaultdict(list), Counter()
        self.flushes = defaultdict(list)
        """By mark and node, for each entry: its time, and the start and the sending of its earliest flush."""
        for path in sorted(set(directory.glob("*.jsonl")) - set(directory.glob("clients-*"))):
            for name, as_of_us, *counters in (mark for marks in read_lines(path) for mark in marks):
                if name in ("arrived", "visible"):
                    self.flushes[name, path.stem].append(counters)
                elif name == "paused":
                    if self.start_us <= 1e6 * counters[0] < self.end_us:
                        self.pauses[path.stem.partition("-")[0], as_of_us].append(1e3 * counters[1])
                elif name != "written":
                    self.round_counts[as_of_us, path.stem] += name == "solved"
                    self.marks[as_of_us][name].setdefault(path.stem, 1e3 * np.array(counters))
                elif self.start_us <= 1e6 * counters[0] < self.end_us:
                    self.writes[path.stem.rpartition("-")[0]].append(1e3 * counters[1])
                    self.write_intervals.append([1e3 * counters[0], 1e3 * sum(counters)])
        self.receipts = defaultdict(list)
        for as_of_us, received_at_us in (update for client in self.clients for update in client["updates"]):
            self.receipts[as_of_us].append(received_at_us / 1e3)
        self.versions = sorted(
            time_us for time_us in self.receipts if self.start_us <= time_us < self.end_us and self.marks[time_us]
        )
        self.phases = {p: m for p, m in WORKER_PHASES.items() if any(self.marks[t][m] for t in self.versions)}

    def get_times(self, as_of_us, name):
        return [counters[WALL] for counters in self.marks[as_of_us][name].values()]

    def print_samples(self):
        """Divide freshness samples among the phases. A phase ends when its last node leaves it."""
        ends = {"lag": "started", **self.phases, "commit": "committed"}
        rows = []
        for flush_us, as_of_us, received_us, shown_us in (step for client in self.clients for step in client["steps"]):
            times = [max(self.get_times(as_of_us, name), default=0) for name in ends.values()]
            times = np.minimum(np.maximum.accumulate([as_of_us / 1e3, *times]), received_us / 1e3)
            rows.append(
                [(shown_us - flush_us) / 1e3, *np.diff([flush_us / 1e3, *times, received_us / 1e3, shown_us / 1e3])]
            )
        table = np.array(sorted(rows))
        print("samples: total as_of", *ends, "deliver later")
        for low, high in ((40, 60), (90, 99), (99, 100)):
            print(f"p{low}-{high}", format_row(table[len(table) * low // 100 : len(table) * high // 100].mean(axis=0)))
        intervals = format_row(np.percentile(np.diff(self.versions) / 1e3, (50, 99)))
        later_count = sum(client["later_count"] for client in self.clients)
        print(f"later {100 * later_count / len(table):.2f}%; interval p50 p99 {intervals}")

    def print_steps(self):
        """Print when the last node passed each mark of a version that shows a step, after the step's first flush."""
        first_flushes_us = {}
        for flush_us, as_of_us, *_ in (step for client in self.clients for step in client["steps"]):
            first_flushes_us[as_of_us] = min(flush_us, first_flushes_us.get(as_of_us, flush_us))
        rows = []
        for previous_us, as_of_us in pairwise(self.versions):
            if as_of_us in first_flushes_us:
                times = [max(self.get_times(previous_us, "labelled"), default=np.nan), as_of_us / 1e3]
                times += [max(self.get_times(as_of_us, name), default=np.nan) for name in STEP_MARKS]
                first_build = min(self.get_times(as_of_us, "building"), default=np.nan)
                times = [*times[:3], first_build, *times[3:], max(self.receipts[as_of_us])]
                starts, ends = np.array(self.write_intervals).T
                disk_ms = (ends - starts)[(starts < times[-1]) & (ends > as_of_us / 1e3 + 100)].max(initial=0)
                is_paced = bool(self.marks[as_of_us]["paced"])
                rows.append([is_paced, disk_ms, *(np.array(times) - first_flushes_us[as_of_us] / 1e3)])
        rows.sort(key=lambda row: row[-1])
        paced_count = sum(bool(self.marks[as_of_us]["paced"]) for as_of_us in self.versions)
        print(f"{len(rows)} step versions, {paced_count} of all paced:", "paced disk previous as_of started", end=" ")
        print("first", *STEP_MARKS[1:], "clients")
        print("median", format_row(np.median(rows, axis=0)))
        for row in rows[-SLOWEST_STEP_COUNT:]:
            print(format_row(row))

    def print_parts(self):
        """Print medians over the versions that show a step: the last flush's way, and single nodes' use of time."""
        times_us = sorted({step[1] for client in self.clients for step in client["steps"]} & {*self.versions})
        flushes, rows = {key: np.array(items) for key, items in self.flushes.items()}, []
        for as_of_us in times_us:
            last = defaultdict(list)
            for (name, node), table in flushes.items():
                built_ms = self.marks[as_of_us]["building"].get(node, [0])[WALL]
                needed = table[(table[:, 1] < as_of_us) & (table[:, 0] * 1e3 < built_ms)][-1:]
                last[name] += [*needed[:, 0] * 1e3]
                last["sent"] += [*needed[:, 2] / 1e3]
            rows.append([max(last[name], default=np.nan) - as_of_us / 1e3 for name in ("sent", "arrived", "visible")])
        print(
            "last flush sent, arrived, visible:", *map(format_row, np.nanpercentile(rows, (50, 90), axis=0)), sep=" | "
        )
        print("wall cpu system queued search:", end="")
        for start, end in PARTS:
            pairs = ((self.marks[time_us][start], self.marks[time_us][end]) for time_us in times_us)
            if spent := [ends[node] - starts[node] for starts, ends in pairs for node in starts.keys() & ends.keys()]:
                print(f" {end}", *(f"{value:.1f}" for value in np.median(spent, axis=0)), end=";")
        print()

    def print_phases(self):
        """Print medians over versions for the completion times, and means for the use of time and the tail's causes."""
        print("phase: half 90% last, its p99 | compute system search queued blocked | excess: start cpu queued blocked")
        previous, last_workers = None, Counter()
        for phase, name in self.phases.items():
            completions, uses, excesses = [], [], []
            for as_of_us in self.versions:
                marks, times = self.marks[as_of_us], self.get_times(as_of_us, name)
                if not times:
                    continue
                completions.append(np.percentile(times, (50, 90, 100)) - as_of_us / 1e3)
                if workers := sorted(marks[name].keys() & marks[previous].keys(), key=lambda w: marks[name][w][WALL]):
                    spent = np.array([marks[name][worker] - marks[previous][worker] for worker in workers])
                    blocked = spent[:, WALL] - spent[:, CPU] - spent[:, QUEUED]
                    compute = spent[:, CPU] - spent[:, SYSTEM] - spent[:, SEARCH]
                    use = np.column_stack([compute, spent[:, [SYSTEM, SEARCH, QUEUED]], blocked])
                    uses.append(use[: max(1, len(workers) * 9 // 10)].mean(axis=0))
                    starts = [marks[previous][worker][WALL] for worker in workers]
                    causes = np.column_stack([starts, spent[:, [CPU, QUEUED]], blocked])
                    excesses.append(causes[-1] - causes.mean(axis=0))
                    last_workers[workers[-1]] += name == "labelled"
            columns = [format_row(np.mean(rows, axis=0)) for rows in (uses, excesses) if rows]
            print(phase, self.format_completions(completions), *(f"| {column}" for column in columns))
            previous = name
        for phase, get_times in (
            ("commit", lambda as_of_us: self.get_times(as_of_us, "committed")),
            ("api", lambda as_of_us: self.get_times(as_of_us, "served")),
            ("clients", self.receipts.get),
        ):
            if rows := [np.percentile(get_times(t), (50, 90, 100)) - t / 1e3 for t in self.versions if get_times(t)]:
                print(phase, self.format_completions(rows))
        print("last to label:", *(f"{worker} {count}" for worker, count in last_workers.most_common(3)))

    def print_attempts(self):
        """Print the spread of each phase's duration, and what the slowest attempts spent beyond the usual."""
        names, rows = [*self.phases.values()], []
        for previous_us, as_of_us in pairwise(self.versions):
            marks = self.marks[as_of_us]
            workers = sorted(set.intersection(*(set(marks[name]) for name in names)))
            if workers and marks["committed"]:
                counters = np.array([[marks[name][worker] for name in names] for worker in workers])
                spent, ends = np.diff(counters, axis=1), counters[:, :, WALL].max(axis=0)
                compute = (spent[:, :, CPU] - spent[:, :, SEARCH]).max(axis=0)
                totals = spent[:, :, [SEARCH, QUEUED]].sum(axis=1).max(axis=0)
                last_build = max(self.get_times(as_of_us, "building"), default=np.nan) - as_of_us / 1e3
                committed = max(self.get_times(as_of_us, "committed"))
                walls = np.diff([as_of_us / 1e3, *ends, committed, max(self.receipts[as_of_us])])
                counts = self.round_counts[as_of_us, workers[0]], bool(marks["paced"])
                rows.append([(as_of_us - previous_us) / 1e3, last_build, *walls, *compute, *totals, *counts])
        table, wall_end = np.array(rows), 4 + len(names)
        print("interval built |", *self.phases, "commit clients | most CPU from frames on | search queued rounds paced")
        slowest = table[np.argsort(table[:, 0] + table[:, 2:wall_end].sum(axis=1))[-SLOWEST_STEP_COUNT:]]
        for row in (*np.nanpercentile(table, (50, 90, 99), axis=0), *slowest):
            print(*map(format_row, np.split(row, [2, wall_end, len(row) - 4])), sep=" | ")
        print("pauses, count p50 max:", end="")
        for (role, cause), durations in self.pauses.items():
            print(f" {role} {cause} {len(durations)} {format_row(np.percentile(durations, (50, 100)))};", end="")
        print()

    @staticmethod
    def format_completions(rows):
        return f"{format_row(np.median(rows, axis=0))}, {np.percentile(np.array(rows)[:, -1], 99):.0f}"

    def print_stalls(self):
        """Print the disk's traffic and its longest synchronous write, and the flushes' longest delays, over time."""
        samples, (starts, ends) = (
            np.array(read_lines(self.directory / "disk.samples")),
            np.array(self.write_intervals).T,
        )
        edges_s = np.arange(self.start_us / 1e6, self.end_us / 1e6, STALL_PERIOD_S)
        totals = np.array([np.interp(edges_s, samples[:, 0], column) for column in samples.T[1:]])
        rates = np.diff(totals[:3]) / STALL_PERIOD_S / [[1e6], [1e6], [100]]
        rows = dict(zip(("written MB/s", "read", "100 writes/s"), rates, strict=True)) | {"dirty MB": totals[3] / 1e6}
        flushes = np.concatenate([items for (name, _), items in self.flushes.items() if name == "arrived"])
        for name, times_s, values in (
            ("longest write", starts / 1e3, ends - starts),
            ("longest flush interval", flushes[:, 0], (flushes[:, 2] - flushes[:, 1]) / 1e3),
            ("longest way to a replica", flushes[:, 0], 1e3 * flushes[:, 0] - flushes[:, 2] / 1e3),
        ):
            rows[name] = [values[(a <= times_s) & (times_s < b)].max(initial=0) for a, b in pairwise(edges_s)]
        for name, values in rows.items():
            print(f"{name}:", format_row(values))

    def print_disks(self):
        print("synchronous writes, count p50 p99 max:", end="")
        for shard, durations in self.writes.items():
            print(f" {shard} {len(durations)}", *(f"{v:.1f}" for v in np.percentile(durations, (50, 99, 100))), end=";")
        print()


def print_figures(directory):
    report = json.loads((directory / "report.json").read_text())
    print(
        *(
            f"{name}={report[key]:.{3 if key.endswith('cores') else 4}g}"
            for name, key in FIGURES.items()
            if report.get(key) is not None
        )
    )
    for line in report["violations"][:2]:
        print(line[:170])


def print_loads(directory):
    """Print each shard's division of gateways, and the medians and 90th percentiles of its writer's reports."""
    print("shard: % of reports gathered, accepting | load, mean round")
    for shard in sorted({path.stem.rpartition("-")[0] for path in directory.glob("*.loads") if path.stat().st_size}):
        tables = [np.array(read_lines(path), float) for path in directory.glob(f"{shard}-*.loads")]
        tables = [table for table in tables if len(table)]
        writer = max(tables, key=lambda table: table[:, 1].sum())
        if len(writer := writer[writer[:, 1] > 0]):
            counts = sum(np.interp(writer[:, 0], table[:, 0], table[:, 1]) for table in tables)
            fractions = np.mean([writer[:, 1] == counts, writer[:, 4]], axis=1)
            columns = np.percentile([100 * writer[:, 2], 1e3 * writer[:, 6] / writer[:, 5]], (50, 90), axis=1)
            print(f"{shard}:", format_row(100 * fractions), "|", format_row(columns.T.ravel()))


def main():
    directory = Path(sys.argv[1])
    sections = sys.argv[2:] or [
        "samples",
        "steps",
        "attempts",
        "parts",
        "phases",
        "stalls",
        "disks",
        "loads",
        "figures",
    ]
    trace = Trace(directory) if set(sections) - {"figures"} and any(directory.glob("clients-*")) else None
    for section in sections:
        if section == "figures":
            print_figures(directory)
        elif section == "loads":
            print_loads(directory)
        elif trace is not None:
            getattr(trace, f"print_{section}")()


if __name__ == "__main__":
    main()
