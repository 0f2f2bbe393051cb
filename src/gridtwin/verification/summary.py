"""What one participant of a run found: promise violations, and figures that can be merged across machines."""

from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec
import numpy as np

from gridtwin.arrays import Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.verification.serialization import FORMAT_VERSION

Promise = Literal["P1", "P2", "P3", "P4", "P5", "P6", "P7", "P8", "P9", "P10", "P11", "P12", "P13"]
Part = Literal["gateways", "clients", "inspector", "prober", "servers"]

MAX_EXAMPLE_COUNT = 4
"""Per promise. Further violations are only counted."""
MAX_EXAMPLE_LENGTH = 400
MAX_SLOW_STEP_COUNT = 8


class Findings(msgspec.Struct):
    violation_counts: dict[Promise, int] = {}
    """A promise has an entry, possibly 0, if and only if it was checked."""
    examples: dict[Promise, list[str]] = {}
    notes: list[str] = []
    """Failed requests that violate no promise."""
    sums: dict[str, float] = {}
    maxima: dict[str, float] = {}
    histograms: dict[str, Int64Array] = {}
    slow_steps: dict[str, tuple[float, str]] = {}
    """By description, slowest first: the freshness in ms, and what the step's first version displayed instead."""

    def mark_checked(self, *promises: Promise) -> None:
        for promise in promises:
            self.violation_counts.setdefault(promise, 0)

    def add_violation(self, promise: Promise, evidence: str, count: int = 1) -> None:
        self.violation_counts[promise] = self.violation_counts.get(promise, 0) + int(count)
        self._add_examples(promise, [evidence[:MAX_EXAMPLE_LENGTH]])

    def add_note(self, note: str) -> None:
        self.notes = list(dict.fromkeys([*self.notes, note[:MAX_EXAMPLE_LENGTH]]))[: 2 * MAX_EXAMPLE_COUNT]

    def add_sum(self, name: str, value: float | np.number) -> None:
        self.sums[name] = self.sums.get(name, 0.0) + float(value)

    def add_maximum(self, name: str, value: float | np.number | None) -> None:
        if value is not None:
            self.maxima[name] = max(self.maxima.get(name, -np.inf), float(value))

    def add_histogram(self, name: str, histogram: Int64Array) -> None:
        self.histograms[name] = self.histograms.get(name, 0) + histogram

    def add_slow_step(self, description: str, latency_ms: float, first_display: str) -> None:
        sample = (float(latency_ms), first_display)
        self.slow_steps[description] = max(self.slow_steps.get(description, sample), sample)
        self.slow_steps = dict(sorted(self.slow_steps.items(), key=lambda item: -item[1][0])[:MAX_SLOW_STEP_COUNT])

    def merge(self, other: "Findings") -> None:
        for promise, count in other.violation_counts.items():
            self.violation_counts[promise] = self.violation_counts.get(promise, 0) + count
            self._add_examples(promise, other.examples.get(promise, []))
        for note in other.notes:
            self.add_note(note)
        for name, value in other.sums.items():
            self.add_sum(name, value)
        for name, value in other.maxima.items():
            self.add_maximum(name, value)
        for name, histogram in other.histograms.items():
            self.add_histogram(name, histogram)
        for description, sample in other.slow_steps.items():
            self.add_slow_step(description, *sample)

    def _add_examples(self, promise: Promise, examples: Iterable[str]) -> None:
        self.examples[promise] = [*self.examples.get(promise, []), *examples][:MAX_EXAMPLE_COUNT]


class Participant(msgspec.Struct, frozen=True):
    """Process `index` of the `count` that share one part of a run."""

    part: Part
    index: int = 0
    count: int = 1

    @property
    def name(self) -> str:
        return f"{self.part}-{self.index}"


class Summary(msgspec.Struct):
    participant: Participant
    run_id: str
    """A hash of the scenario, the seed and the start time."""
    start_time_us: int
    clock_offset_ms: float | None
    """This machine's clock minus the cluster's; None if no API node answered."""
    findings: Findings
    format_version: int = FORMAT_VERSION


def merge_summaries(summaries: Sequence[Summary]) -> Findings:
    """Add up the summaries of one run. A missing participant would hide violations, so it is an error."""
    if len(run_ids := {summary.run_id for summary in summaries}) != 1:
        raise InvalidInputError(f"the summaries have run_id={sorted(run_ids)}; expected exactly one run")
    for part in ("gateways", "clients", "inspector", "prober"):
        participants = [summary.participant for summary in summaries if summary.participant.part == part]
        count = max((participant.count for participant in participants), default=1)
        indices = sorted(participant.index for participant in participants if participant.count == count)
        if indices != list(range(count)) or len(participants) != count:
            missing = sorted(set(range(count)) - set(indices))[:20]
            raise InvalidInputError(
                f"part={part} has {len(participants)} summaries; expected count={count} (missing indices: {missing})"
            )
    merged = Findings()
    for summary in summaries:
        merged.merge(summary.findings)
        if summary.clock_offset_ms is not None:
            merged.add_maximum("max_clock_offset_ms", abs(summary.clock_offset_ms))
    return merged
