"""The runs that one node knows, and which share it solves next. This module does no I/O.

A run is a fixed series of shares, each of which any node can solve with the same result. So no share is assigned:
nodes only avoid each other's, and whatever a lost node has not passed on is solved again.
"""

import heapq
import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property

import msgspec

from gridtwin.errors import UnavailableError
from gridtwin.model.times import format_time
from gridtwin.protocol.contingencies import (
    FINDINGS,
    BaseCaseSummary,
    Contingency,
    ContingencyRequest,
    ContingencyRun,
    count_rows,
    create_report,
)
from gridtwin.whatif.contingencies.messages import ExchangeShares, Page, RunUpdate, Share

SHARE_SIZE = 256
"""In outages: 0.7 s of CPU time at 38,000 buses."""
MAX_OPEN_RUN_COUNT = 8
MAX_FINISHED_RUN_COUNT = 8
"""Both count requested runs. A finished one of 38,000 buses holds 15 MB."""


@dataclass(eq=False)
class Run:
    request: ContingencyRequest
    is_continuous: bool
    summary: BaseCaseSummary | None = None
    """None until a share is finished."""
    shares: dict[int, Share] = field(default_factory=dict)
    failure_count: int = 0
    """Of this node's attempts at a share, since its own or a peer's last result."""
    retry_at_s: float = 0.0
    """On the monotonic clock: the next attempt after a failure."""

    @cached_property
    def key(self) -> str:
        return f"continuous-{self.version}" if self.is_continuous else self.request.compute_id()

    @property
    def version(self) -> int:
        assert self.request.version is not None
        return self.request.version

    @property
    def share_count(self) -> int:
        return max(1, -(-self.summary.outage_count // SHARE_SIZE)) if self.summary else 1

    @property
    def is_finished(self) -> bool:
        return len(self.shares) == self.share_count

    def select_solved_shares(self) -> dict[int, Share]:
        """A failure belongs to its node. Peers never get it, and are asked for that share's result."""
        return {index: share for index, share in self.shares.items() if not share.error}

    def choose_share(self, rank: int, node_count: int) -> int:
        """Return the first missing share of the node with `rank`, or else one of another's from the end."""
        missing = [index for index in range(self.share_count) if index not in self.shares]
        return next((index for index in missing if index % node_count == rank), missing[-1 - rank % len(missing)])

    def merge_shares(self, summary: BaseCaseSummary | None, shares: dict[int, Share]) -> None:
        """A failure yields to a result. The summary of a failed preparation has no outages."""
        if self.summary is None or (summary is not None and summary.outage_count > self.summary.outage_count):
            self.summary = summary
        for index, share in shares.items():
            if index not in self.shares or (self.shares[index].error and not share.error):
                self.shares[index], self.failure_count = share, 0

    def iterate_rows(self) -> Iterator[Contingency]:
        return heapq.merge(*(share.rows for share in self.shares.values()), key=Contingency.get_rank)

    def describe_run(self, page: Page, as_of_us: int) -> ContingencyRun:
        """The API node completes the age."""
        summary = self.summary or BaseCaseSummary(
            version=self.version, as_of=format_time(as_of_us), base_state_sha256="", outage_count=0
        )
        outcome_counts, finding_counts = map(Counter[str], count_rows([]))
        for share in self.shares.values():
            outcome_counts.update(share.outcome_counts)
            finding_counts.update(share.finding_counts)
        rows = list(itertools.islice(self.iterate_rows(), page.offset, page.offset + page.limit))
        report = create_report(summary, rows, (dict(outcome_counts), dict(finding_counts)))
        errors = sorted({share.error for share in self.shares.values() if share.error})
        report.warnings = [*report.warnings, *(f"Some outages were not solved: {error}." for error in errors)]
        if not self.shares:
            report.verdict = "incomplete"
        return ContingencyRun(
            **msgspec.structs.asdict(report),
            id=None if self.is_continuous else self.key,
            status="done" if self.is_finished else "running" if self.shares else "queued",
        )


class RunTable:
    def __init__(self) -> None:
        self.runs: dict[str, Run] = {}
        self.finished: Run | None = None
        """The newest finished continuous run."""
        self.running: Run | None = None
        """The continuous run after it."""
        self._earlier_findings: dict[tuple[str, int], int] | None = None

    @property
    def finished_version(self) -> int:
        return self.finished.version if self.finished else 0

    def list_open_requests(self) -> list[Run]:
        """The one with the least remaining work is first, so that a short list never waits for a whole grid."""
        runs = [run for run in self.runs.values() if not run.is_continuous and not run.is_finished]
        return sorted(runs, key=lambda run: run.share_count - len(run.shares))

    def start_run(self, request: ContingencyRequest, is_continuous: bool) -> Run:
        run = Run(request, is_continuous)
        if run.key not in self.runs and not is_continuous and len(self.list_open_requests()) >= MAX_OPEN_RUN_COUNT:
            raise UnavailableError(f"{MAX_OPEN_RUN_COUNT} requested contingency runs are open, which is the limit", 5.0)
        run = self.runs.setdefault(run.key, run)
        self._drop_old_runs()
        return run

    def reopen_run(self, run: Run) -> None:
        """Solve the failed shares of a finished, requested `run` again, if another run may be open."""
        solved = run.select_solved_shares()
        if len(solved) < len(run.shares) and len(self.list_open_requests()) < MAX_OPEN_RUN_COUNT:
            run.shares, run.summary = solved, run.summary if solved else None

    def drop_run(self, run: Run) -> None:
        self.runs.pop(run.key, None)
        self._drop_old_runs()

    def add_share(
        self, run: Run, index: int, summary: BaseCaseSummary, rows: list[Contingency], error: str | None
    ) -> None:
        if run.is_continuous and (earlier := self._earlier_findings) is not None:
            for row in rows:
                row.is_new = row.get_rank()[0] < earlier.get((row.kind, row.id), len(FINDINGS))
        run.merge_shares(summary, {index: Share(sorted(rows, key=Contingency.get_rank), *count_rows(rows), error)})
        self._drop_old_runs()

    def create_request(self) -> ExchangeShares:
        return ExchangeShares(
            {key: list(run.select_solved_shares()) for key, run in self.runs.items()}, self.finished_version
        )

    def list_updates(self, request: ExchangeShares) -> list[RunUpdate]:
        """A requested run that is finished is not passed on to a node that has never had it, or has dropped it."""
        updates = []
        for key, run in self.runs.items():
            known = request.share_indices.get(key)
            is_current = run.version > request.finished_version if run.is_continuous else not run.is_finished
            solved = run.select_solved_shares()
            shares = {index: solved[index] for index in solved.keys() - set(known or ())}
            if is_current if known is None else shares:
                summary = run.summary if solved and not known else None
                updates.append(RunUpdate(run.request, run.is_continuous, summary, shares))
        return updates

    def apply_updates(self, updates: list[RunUpdate]) -> None:
        for update in updates:
            run = Run(update.request, update.is_continuous)
            run = self.runs.get(run.key, run)
            # Without a summary, the update continues a run that this node has dropped since it asked.
            if run.summary or update.summary or not update.shares:
                run.merge_shares(update.summary, update.shares)
                self.runs[run.key] = run
        self._drop_old_runs()

    def _drop_old_runs(self) -> None:
        """Of continuous runs that nodes have started at the same time, all keep the most advanced or oldest."""
        continuous = [run for run in self.runs.values() if run.is_continuous]
        finished = max((run for run in continuous if run.is_finished), key=lambda run: run.version, default=None)
        if (
            finished is not self.finished
            and finished is not None
            and finished.summary
            and finished.summary.outage_count
        ):
            rows = (row for share in finished.shares.values() for row in share.rows if row.finding)
            self._earlier_findings = {(row.kind, row.id): row.get_rank()[0] for row in rows}
        self.finished = finished
        later = (run for run in continuous if run.version > self.finished_version)
        self.running = max(later, key=lambda run: (len(run.shares), -run.version), default=None)
        requested = [run for run in self.runs.values() if not run.is_continuous and run.is_finished]
        for run in (*continuous, *requested[:-MAX_FINISHED_RUN_COUNT]):
            if run is not self.finished and run is not self.running:
                del self.runs[run.key]
