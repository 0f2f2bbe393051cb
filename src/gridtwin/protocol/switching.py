"""Switching orders and their checks, as the API spells them."""

import hashlib
from typing import Annotated, Literal

import msgspec

from gridtwin.protocol.what_if import ElementId, JobStatus, LimitViolation

MAX_STEP_COUNT = 100

StepType = Literal[
    "open_breaker",
    "close_breaker",
    "open_branch",
    "close_branch",
    "set_tap",
    "set_shunt",
    "set_generator",
    "stop_generator",
]
Verdict = Literal["pass", "warning", "fail"]
ProblemKind = Literal[
    "breaks_current",
    "makes_current",
    "angle",
    "lost_load",
    "lost_generation",
    "overload",
    "voltage",
    "no_solution",
    "synchronization",
    "may_carry_current",
    "unknown_position",
    "assumed_input",
    "no_effect",
]


class OrderStep(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    type: StepType
    id: ElementId
    """Of a breaker or another switch, a branch, a switched shunt or a generator."""
    value: Annotated[float, msgspec.Meta(ge=-1e6, le=1e6)] | None = None
    """For the `set_` types: a tap position, a shunt's step, or an output in MW."""
    allows_loss: bool = False
    """The step is meant to interrupt load or generation."""


class SwitchingOrder(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    steps: Annotated[list[OrderStep], msgspec.Meta(min_length=1, max_length=MAX_STEP_COUNT)]
    version: int | None = None
    """By default the latest."""
    title: Annotated[str, msgspec.Meta(max_length=200)] = ""
    max_angle_deg: Annotated[float, msgspec.Meta(gt=0, le=180)] = 30.0
    """Across a breaker that closes."""

    def compute_id(self) -> str:
        # Decoding turns an integer into a float, which must not change the ID.
        normalized = msgspec.json.decode(msgspec.json.encode(self), type=SwitchingOrder)
        return hashlib.sha256(msgspec.json.encode(normalized)).hexdigest()[:32]


class Problem(msgspec.Struct):
    kind: ProblemKind
    verdict: Literal["warning", "fail"]
    message: str


class StepCheck(msgspec.Struct, kw_only=True):
    """The simulated steady state after one step. No relay acts between steps."""

    verdict: Verdict = "pass"
    problems: list[Problem] = []
    lost_load_mw: float
    """By this step, like the next three."""
    lost_generation_mw: float
    restored_load_mw: float
    lost_bus_ids: list[int]
    switched_mva: float | None = None
    """What a switch or a branch carried before it opened, or carries after it has closed."""
    angle_deg: float | None = None
    """With the next: across the contacts before they close, if both sides are energized in one island."""
    voltage_difference_pu: float | None = None
    violations: list[LimitViolation] = []
    """All that are new or worse than in the version, at most 100."""
    unknown_position_ids: list[str] = []
    """The breakers whose assumed position matters to this step. An end without one is `branch ID`."""

    def add_problem(self, kind: ProblemKind, is_failure: bool, message: str) -> None:
        self.problems.append(Problem(kind, "fail" if is_failure else "warning", message))
        self.verdict = "fail" if is_failure or self.verdict == "fail" else "warning"


class OrderResult(msgspec.Struct, kw_only=True):
    version: int
    as_of: str
    label: Literal["simulated"] = "simulated"
    base_state_sha256: str
    model_hash: str
    verdict: Literal["pass", "warning", "fail", "cannot_answer"]
    cannot_answer: str | None = None
    first_failed_step: int | None = None
    """Counted from 1."""
    steps: list[StepCheck] = []
    warnings: list[str] = []


class OrderJob(msgspec.Struct, kw_only=True):
    id: str
    link: str
    status: JobStatus
    version: int
    as_of: str
    order: SwitchingOrder
    step_count: int = 0
    """Of the steps that have been checked."""
    error: str | None = None
    warnings: list[str] = []
    """About the present, such as switching since the version; unlike `result`, these can change."""
    result: OrderResult | None = None
