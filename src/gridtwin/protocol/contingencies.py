"""N-1 requests and results, as the API and `gridtwin contingencies` spell them."""

import hashlib
from typing import Annotated, Literal

import msgspec

from gridtwin.protocol.what_if import Action, ElementId, LimitViolation

MAX_LISTED_OUTAGE_COUNT = 2000
MAX_PAGE_ROW_COUNT = 2000
STALE_AFTER_S = 900
MAX_ALARM_COUNT = 100
"""Of each priority. Alarms about what may happen must not bury those about what has happened."""
LOADING_DEADBAND_PERCENT = 2.0
VOLTAGE_DEADBAND_PU = 0.005
"""An alarm is raised this far beyond the limit, and ends within it. A run lists no value within the limit."""

ElementKind = Literal["branch", "generator"]
Finding = Literal["no_solution", "limit", "normal_rating", "lost_load"]
FINDINGS: tuple[Finding, ...] = ("no_solution", "limit", "normal_rating", "lost_load")
"""The worst first."""


class OutageId(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    kind: ElementKind
    id: ElementId

    def create_action(self) -> Action:
        return Action("lose_branch" if self.kind == "branch" else "lose_generator", self.id)


class ContingencyRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: int | None = None
    """By default the latest."""
    outages: Annotated[list[OutageId], msgspec.Meta(min_length=1, max_length=MAX_LISTED_OUTAGE_COUNT)] | None = None
    """By default every branch and generator in service."""

    def compute_id(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:32]


class OutageViolation(msgspec.Struct, gc=False):
    kind: Literal["overload", "under_voltage", "over_voltage"]
    element_id: int
    value: float
    """Percent of the normal rating, or per unit of voltage."""
    limit: float
    """In the same unit. For an overload it is the emergency rating, or 100 without one."""
    base_value: float
    """Before the outage."""

    def is_beyond_limit(self, value: float, has_deadband: bool = False) -> bool:
        deadband = has_deadband * (LOADING_DEADBAND_PERCENT if self.kind == "overload" else VOLTAGE_DEADBAND_PU)
        return (self.limit - value if self.kind == "under_voltage" else value - self.limit) > deadband

    def raises_alarm(self) -> bool:
        """An element that is beyond its limit already has an alarm of its own."""
        return self.is_beyond_limit(self.value, has_deadband=True) and not self.is_beyond_limit(self.base_value)


class Contingency(msgspec.Struct, gc=False):
    """The simulated steady state after one outage, before any relay acts."""

    kind: ElementKind
    id: int
    outcome: Literal["secure", "violation", "no_solution"]
    """`secure` only if no load is lost and no limit is exceeded, not even one that the base case exceeds."""
    max_loading_percent: float | None
    """Of the whole grid, like the next two. None without a solution; this one also without ratings."""
    min_voltage_pu: float | None
    max_voltage_pu: float | None
    lost_load_mw: float
    """Without a solution: with the load whose shedding gives one."""
    lost_generation_mw: float
    finding: Finding | None
    """The worst that this outage adds. `normal_rating` is an overload within the emergency rating."""
    severity: float
    """Orders rows with the same `finding`: MW of lost load, or else the percentage by which a limit is exceeded."""
    violations: list[OutageViolation]
    """Those that are new or worse than in the base case, the worst first."""
    violation_count: int
    """A cluster lists only the first 20, and further ones that raise an alarm."""
    has_assumed_inputs: bool
    """The outage or one of its violations lies within one branch of an input that the version does not know."""
    is_new: bool = False
    """In the continuous analysis: the last finished run had no finding for this outage, or a lesser one."""

    def describe_finding(self) -> str:
        parts = ["no power flow solution"] if self.outcome == "no_solution" else []
        for item in self.violations[: not parts]:
            text = f"branch {item.element_id} at {item.value:.1f}%"
            parts.append(text if item.kind == "overload" else f"bus {item.element_id} at {item.value:.3f} pu")
            parts += [f"{self.violation_count - 1} more violations"] * (self.violation_count > 1)
        return ", ".join(parts + [f"{self.lost_load_mw:.1f} MW of load lost"] * (self.lost_load_mw > 0))

    def get_rank(self) -> tuple[int, bool, float, str, int]:
        index = len(FINDINGS) if self.finding is None else FINDINGS.index(self.finding)
        return index, not self.is_new, -self.severity, self.kind, self.id


class BaseCaseSummary(msgspec.Struct, kw_only=True):
    version: int
    as_of: str | None
    """None for a model's power flow."""
    base_state_sha256: str
    model_hash: str | None = None
    """Of the model whose IDs the rows have."""
    outage_count: int
    cannot_answer: str | None = None
    existing_violations: list[LimitViolation] = []
    assumptions: list[str] = []
    warnings: list[str] = []
    unchecked_bus_ids: list[int] = []
    """They may be energized, but have no voltage in the version or in the base case, or the two differ there."""
    departing_bus_ids: list[int] = []
    """The unchecked ones at which the two differ. Their violations still raise alarms."""


class ContingencyReport(BaseCaseSummary, kw_only=True):
    label: Literal["simulated"] = "simulated"
    verdict: Literal["secure", "insecure", "incomplete"]
    """`secure` only if every outage has been solved, each is secure, and so is the base case."""
    finished_count: int
    outcome_counts: dict[str, int]
    finding_counts: dict[str, int]
    contingencies: list[Contingency]
    """The worst first."""


class ContingencyRun(ContingencyReport, kw_only=True):
    """A report of the cluster. `contingencies` has one page of the rows, and the counts cover all that are finished."""

    id: str | None
    """None for a run of the continuous analysis."""
    status: Literal["queued", "running", "done"]
    """`outage_count` is 0 while it is queued."""
    age_s: float = 0.0
    """Of the version."""
    is_stale: bool = False
    """The version is over 15 minutes old, or its model is no longer the active one."""


class ContingencyStatus(msgspec.Struct):
    is_enabled: bool
    finished: ContingencyRun | None
    running: ContingencyRun | None


RowCounts = tuple[dict[str, int], dict[str, int]]


def count_rows(rows: list[Contingency]) -> RowCounts:
    """Return the counts by outcome and by finding."""
    outcome_counts = dict.fromkeys(("secure", "violation", "no_solution"), 0)
    finding_counts: dict[str, int] = dict.fromkeys(FINDINGS, 0)
    for row in rows:
        outcome_counts[row.outcome] += 1
        if row.finding is not None:
            finding_counts[row.finding] += 1
    return outcome_counts, finding_counts


def create_report(
    summary: BaseCaseSummary, rows: list[Contingency], counts: RowCounts | None = None
) -> ContingencyReport:
    """`counts` cover all finished rows, if `rows` are only some of them."""
    outcome_counts, finding_counts = counts or count_rows(rows)
    row_count = sum(outcome_counts.values())
    is_complete = row_count == summary.outage_count and not (summary.cannot_answer or summary.unchecked_bus_ids)
    is_insecure = outcome_counts["secure"] < row_count or summary.existing_violations
    return ContingencyReport(
        **msgspec.structs.asdict(summary),
        verdict="insecure" if is_insecure else "secure" if is_complete else "incomplete",
        finished_count=row_count,
        outcome_counts=outcome_counts,
        finding_counts=finding_counts,
        contingencies=sorted(rows, key=Contingency.get_rank),
    )
