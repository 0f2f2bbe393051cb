"""Messages among what-if nodes, from API nodes, and to the child process that solves."""

import msgspec

from gridtwin.model.storage import ModelLocation
from gridtwin.protocol.contingencies import BaseCaseSummary, Contingency, ContingencyRequest, ContingencyRun


class AnalyzeShare(msgspec.Struct):
    """The child's job. The version is as `versions.codec` encoded it."""

    request: ContingencyRequest
    share_index: int
    model: ModelLocation
    as_of_us: int
    keyframes: list[bytes]
    deltas: list[bytes]


class ShareResult(msgspec.Struct):
    summary: BaseCaseSummary
    rows: list[Contingency]
    cpu_time_s: float


class Share(msgspec.Struct):
    rows: list[Contingency]
    """The worst first."""
    outcome_counts: dict[str, int]
    finding_counts: dict[str, int]
    error: str | None = None
    """Why it has no rows."""


class RunUpdate(msgspec.Struct):
    """What a peer lacks of one run."""

    request: ContingencyRequest
    is_continuous: bool
    summary: BaseCaseSummary | None
    shares: dict[int, Share]


class ExchangeShares(msgspec.Struct):
    """Answered with a list of RunUpdate."""

    share_indices: dict[str, list[int]]
    """By `Run.key`, of each run that the sender knows."""
    finished_version: int
    """Of the sender's last finished continuous run, or 0."""


class Page(msgspec.Struct, frozen=True):
    offset: int
    limit: int


class GetContinuousRuns(msgspec.Struct):
    """Answered with a ContingencyStatus."""

    page: Page
    is_for_person: bool = True
    """Ends the delay before a node's first run."""


class GetRequestedRun(msgspec.Struct):
    request: ContingencyRequest
    """Its version is set."""
    page: Page
    starts: bool = False
    """Whether a node that does not know the run starts it."""
    wait_s: float = 0.0


class RequestedRunReply(msgspec.Struct):
    run: ContingencyRun | None


def get_request_key(run_id: str) -> str:
    return f"contingencies/request/{run_id}"
