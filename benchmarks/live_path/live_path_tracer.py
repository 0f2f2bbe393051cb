"""Records when each node passes the boundaries of the live path's phases, and what it has spent by then.

A mark is (name, as-of time in microseconds, *counters). The counters are cumulative seconds of the calling thread: wall
time, CPU time, its part in the kernel, the wait for a core, and the CPU time of searches. A function that a commit
lacks is skipped, so that one tracer serves both sides of a comparison; its phase then counts as part of the next.
"""

import functools
import gc
import inspect
import json
import os
import pkgutil
import resource
import threading
import time

import numpy as np
import psutil

FLUSH_INTERVAL_S = 1.0
DISK_SAMPLE_INTERVAL_S = 0.25
MIN_PAUSE_S = 0.002
"""A longer garbage collection or step of a search is recorded."""
HOOKS = {
    "sequencer": [
        ("gridtwin.pipeline.sequencer:_Attempt.__init__", None, "started"),
        ("gridtwin.pipeline.head:HeadWriter.commit_version", "committing", "committed"),
        ("gridtwin.pipeline.head:HeadWriter._store_manifest", "swapped", None),
    ],
    "worker": [
        ("gridtwin.pipeline.worker:Worker._run_attempt", "received", "stored"),
        ("gridtwin.log.blobs:BlobStore.put", "encoded", None),
        ("gridtwin.estimation.estimator:Estimator.estimate", "fetched", "labelled"),
        ("gridtwin.estimation.estimator:Estimator._exchange_topology", "loaded", None),
        ("gridtwin.estimation.boundary.merge_tree:MergeTreeSolver.solve", "condensed", "solved"),
    ],
    "log": [("gridtwin.telemetry.service:FrameService._build_frames", "building", "built")],
    "api": [
        ("gridtwin.api.feed:VersionFeed._handle_version", "notified", None),
        *((f"gridtwin.api.feed:VersionFeed.{name}", None, "served") for name in ("_publish", "_load")),
    ],
}
"""For each role: a function, and the marks of its start and its end."""
FLUSH_HOOKS = {
    "gridtwin.log.replica:Replica._write_entry": "arrived",
    "gridtwin.telemetry.service:FrameService._add_entry": "visible",
}
FLUSH_TIME_BYTES = np.r_[32:40, 48:56]
"""The offsets of `reported_from_us` and `sent_at_us` in a batch."""
MAX_FLUSH_AGE_US = 400_000
SEARCH_FUNCTION = "gridtwin.estimation.estimator:Estimator.advance_deferred_search"
STEERING_FUNCTION = "gridtwin.ingest.steering:GatewaySteering.steer_gateways"


def find_as_of_time(arguments, options):
    """Return the as-of time that an argument or its attribute holds, or None."""
    for argument in (*arguments[1:], *options.values(), *arguments[:1]):
        value = getattr(argument, "as_of_us", argument)
        if isinstance(value, int) and value > 10**15:
            return value
    return None


def replace_function(path, decorate):
    owner_path, _, attribute = path.rpartition(".")
    # Release 0.4.0 has the pipeline's modules in `versions`.
    for candidate in (owner_path, owner_path.replace(".pipeline.", ".versions.")):
        try:
            owner = pkgutil.resolve_name(candidate)
            function = getattr(owner, attribute)
        except (ImportError, AttributeError):
            continue
        setattr(owner, attribute, functools.wraps(function)(decorate(function)))
        return


class Tracer:
    def __init__(self, path):
        self._output = open(path, "a")  # noqa: SIM115
        self._schedstat = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._marks, self._search_s, self._solving_as_of_us = [], 0.0, None
        self._collection_start_s = 0.0
        gc.callbacks.append(self._time_collection)
        threading.Thread(target=self._flush_marks, daemon=True).start()

    def _time_collection(self, phase, _):
        if phase == "start":
            self._collection_start_s = time.thread_time()
        else:
            self._add_pause("collection", time.thread_time() - self._collection_start_s)

    def _add_pause(self, cause, cpu_s):
        if cpu_s > MIN_PAUSE_S:
            self._marks.append(("paused", cause, time.time(), cpu_s))

    def _flush_marks(self):
        while True:
            time.sleep(FLUSH_INTERVAL_S)
            marks, self._marks = self._marks, []
            self._output.write(json.dumps(marks) + "\n")
            self._output.flush()

    def add_mark(self, name, arguments, options):
        if name is None:
            return
        as_of_us = find_as_of_time(arguments, options) or self._solving_as_of_us
        if name in ("fetched", "committing"):
            self._solving_as_of_us = as_of_us
        if name == "received" and getattr(arguments[1], "is_paced", False):
            self.add_mark("paced", arguments, options)
        system_s = resource.getrusage(resource.RUSAGE_THREAD).ru_stime
        queued_s = int(os.pread(self._schedstat, 100, 0).split()[1]) / 1e9
        self._marks.append((name, as_of_us, time.time(), time.thread_time(), system_s, queued_s, self._search_s))

    def mark_calls(self, function, start_name, end_name):
        def call(*arguments, **options):
            self.add_mark(start_name, arguments, options)
            result = function(*arguments, **options)
            self.add_mark(end_name, arguments, options)
            return result

        async def call_async(*arguments, **options):
            self.add_mark(start_name, arguments, options)
            result = await function(*arguments, **options)
            self.add_mark(end_name, arguments, options)
            return result

        return call_async if inspect.iscoroutinefunction(function) else call

    def count_searches(self, function):
        def call(*arguments, **options):
            start_s = time.thread_time()
            result = function(*arguments, **options)
            self._search_s += (cpu_s := time.thread_time() - start_s)
            self._add_pause("search", cpu_s)
            return result

        return call

    def time_writes(self, function):
        """Segments are opened with O_DSYNC, so a write's duration includes its sync."""

        def call(*arguments):
            start_s = time.time()
            result = function(*arguments)
            self._marks.append(("written", None, start_s, time.time() - start_s))
            return result

        return call

    def mark_flushes(self, function, name):
        """Record when an entry passes `function`, and the start and the sending of its earliest recent flush."""
        from gridtwin.protocol.overrides import is_override
        from gridtwin.protocol.packing import list_batch_offsets

        def call(owner, entry):
            now_s, payload = time.time(), entry.payload
            if entry.kind.name == "LIVE" and not is_override(payload):
                # A loop over the batches here took 0.65 cores in the storm, and 2 ms on every node for each entry.
                indexes = list_batch_offsets(payload)[:, None] + FLUSH_TIME_BYTES
                from_us, sent_us = np.frombuffer(payload, np.uint8)[indexes].view("<i8").T
                rows = np.flatnonzero((from_us < now_s * 1e6) & (from_us > now_s * 1e6 - MAX_FLUSH_AGE_US))
                if len(rows):
                    row = rows[from_us[rows].argmin()]
                    self._marks.append((name, None, now_s, int(from_us[row]), int(sent_us[row])))
            return function(owner, entry)

        return call


def trace_steering(function, path):
    """Append a row to `path` for each load report of a log node."""
    output = open(path, "a", buffering=1)  # noqa: SIM115

    def call(steering, *arguments):
        rounds = steering._round_count, steering._round_sum_s, steering._max_round_s
        own = function(steering, *arguments)
        row = time.time(), own.gateway_count, own.load, own.port_load, own.is_accepting, *rounds, time.thread_time()
        output.write(json.dumps(row) + "\n")
        return own

    return call


def sample_disk(path):
    """Append the time, the bytes and requests that the machine's disks have written, and its dirty bytes."""
    with open(path, "a", buffering=1) as output:
        while True:
            disks = psutil.disk_io_counters()
            with open("/proc/meminfo") as lines:
                dirty_bytes = sum(1024 * int(line.split()[1]) for line in lines if line.startswith("Dirty:"))
            row = time.time(), disks.write_bytes, disks.read_bytes, disks.write_count, dirty_bytes
            output.write(json.dumps(row) + "\n")
            time.sleep(DISK_SAMPLE_INTERVAL_S)


def trace_clients(path):
    from gridtwin.verification import checker

    measure_freshness = checker.measure_freshness

    def save_samples(simulation, record, findings):
        """Append, for each step shown: its flush, its first version's as-of time and receipt, and its display."""
        shown, updates = record.shown_steps, record.updates
        steps = simulation.get_steps()[shown["step_index"]]
        first = updates[np.searchsorted(np.maximum.accumulate(updates["as_of_us"]), steps["event_time_us"])]
        columns = steps["flush_time_us"], first["as_of_us"], first["received_at_us"], shown["shown_at_us"]
        is_later = shown["as_of_us"] > first["as_of_us"]
        samples = {
            "interval_us": [simulation.measurement_start_us, simulation.end_us],
            "later_count": int(is_later.sum()),
            "steps": np.column_stack(columns).tolist(),
            "updates": updates[["as_of_us", "received_at_us"]].tolist(),
        }
        with open(path, "a") as output:
            output.write(json.dumps(samples) + "\n")
        measure_freshness(simulation, record, findings)

    checker.measure_freshness = save_samples


def install_tracer(directory, name):
    path, role = os.path.join(directory, name + ".jsonl"), name.split("-")[0]
    if role == "clients":
        trace_clients(path)
        return
    tracer = Tracer(path)
    for function_path, start_name, end_name in HOOKS.get(role, ()):
        replace_function(function_path, functools.partial(tracer.mark_calls, start_name=start_name, end_name=end_name))
    if name == "sequencer-0":
        threading.Thread(target=sample_disk, args=(os.path.join(directory, "disk.samples"),), daemon=True).start()
    elif role == "worker":
        replace_function(SEARCH_FUNCTION, tracer.count_searches)
    elif role == "log":
        replace_function(STEERING_FUNCTION, functools.partial(trace_steering, path=path.replace(".jsonl", ".loads")))
        os.pwrite, os.pwritev = tracer.time_writes(os.pwrite), tracer.time_writes(os.pwritev)
        for function_path, name in FLUSH_HOOKS.items():
            replace_function(function_path, functools.partial(tracer.mark_flushes, name=name))
