"""What-if requests and results, as the API spells them."""

import hashlib
from typing import Annotated, Literal

import msgspec

FORMAT_VERSION = 1
MAX_ACTION_COUNT = 500

Mode = Literal["ac", "dc"]
JobStatus = Literal["queued", "running", "done", "failed", "cancelled"]
ElementId = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)] | Annotated[str, msgspec.Meta(max_length=256)]
Cause = Literal["actions", "overload", "under_voltage"]


class Action(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`id` is a breaker's, branch's or generator's ID, or a substation's name or row number."""

    type: Literal["open_breaker", "close_breaker", "lose_branch", "lose_generator", "lose_substation"]
    id: ElementId


class WhatIfRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    actions: Annotated[list[Action], msgspec.Meta(max_length=MAX_ACTION_COUNT)]
    version: int | None = None
    """By default the latest. Name it to make a retried request run on the same version."""
    mode: Mode = "ac"
    all_variants: bool | msgspec.UnsetType = msgspec.UNSET
    """Run every variant to its end, however long the cascade is."""

    def compute_id(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:32]


class Step(msgspec.Struct):
    """One event, and the rebalancing and load shedding that it forces."""

    time_s: float
    cause: Cause
    opened_branch_ids: list[int]
    lost_bus_ids: list[int]
    lost_mw: float
    """Load that was de-energized or shed in this step."""
    shed_mw: dict[str, float]
    """The shed part, by cause: generation_deficit, under_voltage or voltage_collapse."""
    curtailed_mw: float = 0.0
    """Generation that was removed from an exporting region because it could not stay in step, or from an island
    that could not absorb it."""
    restored_bus_ids: list[int] = []
    """Energized in this step. This and the next list are empty in a result of a release before 0.4."""
    shed_bus_ids: list[int] = []
    """Still energized, with load that is shed for the first time in this step."""
    closed_branch_ids: list[int] = []
    """Empty in a result of a release before 0.5."""


class LimitViolation(msgspec.Struct):
    kind: Literal["overload", "under_voltage", "over_voltage"]
    element_id: int
    value: float
    """Percent of the rating, or per unit of voltage."""
    label: Literal["observed", "inferred", "simulated"]
    is_lower_bound: bool = False
    """The loading is unknown, and at least `value`."""


class FlowChange(msgspec.Struct):
    branch_id: int
    base_p_from_mw: float | None
    base_label: Literal["observed", "inferred", "unknown"]
    p_from_mw: float
    label: Literal["simulated"]
    q_from_mvar: float | None = None
    p_to_mw: float | None = None
    q_to_mvar: float | None = None
    loading_percent: float | None = None
    """None without a rating. The reactive powers are None in DC mode, and all four in a result of release 0.2."""


class FlowBound(msgspec.Struct):
    """A coupler on a ring, whose share of a changed flow the version does not determine."""

    branch_id: int
    min_p_from_mw: float
    max_p_from_mw: float
    max_loading_percent: float | None
    """None without a rating."""


class NearPickup(msgspec.Struct):
    """A branch that does not trip, but whose relay picks up if the change of its flow is 30% larger."""

    branch_id: int
    pickup_percent: float
    """Its highest flow in any step, in percent of the pickup."""


class LostGenerator(msgspec.Struct):
    generator_id: int
    cause: Literal["tripped", "de_energized", "separated"]
    """A separated unit runs on, in an island that takes less than its earlier output."""
    base_p_mw: float
    p_mw: float


class Island(msgspec.Struct):
    lowest_bus_id: int
    bus_count: int
    load_mw: float


class AssumedBreaker(msgspec.Struct):
    id: str
    position: Literal["open", "closed"]
    source: Literal["last_report", "model", "de_energized_bus"]
    """`de_energized_bus`: open, to isolate such a bus, or closed, because an energized bus would otherwise be one."""
    is_relevant: bool


class AssumedBranchEnd(msgspec.Struct):
    """An end without a breaker sensor, whose status in the model the version neither confirms nor replaces."""

    branch_id: int
    side: Literal["from", "to"]
    position: Literal["open", "closed"]
    source: Literal["model", "de_energized_bus"]
    is_relevant: bool


class AssumedUnit(msgspec.Struct):
    """A generator that fits the version both online and offline."""

    generator_id: int
    status: Literal["online", "offline"]
    source: Literal["last_report", "model", "no_output", "export", "only_source"]
    is_relevant: bool


class AssumedBus(msgspec.Struct):
    """A bus whose energization the version does not show, or that the assumed positions cannot supply."""

    bus_id: int
    is_energized: bool
    reason: str
    """That of the version's energization."""
    is_relevant: bool


class AssumedOutput(msgspec.Struct):
    """A lost or separated generator that shares its bus with a load or another unit. A version knows only their sum.

    The range holds if it is online.
    """

    generator_id: int
    p_mw: float
    min_p_mw: float
    max_p_mw: float


class AssumedInjection(msgspec.Struct):
    bus_id: int
    p_injection_mw: float
    q_injection_mvar: float
    is_relevant: bool


class AssumedSetting(msgspec.Struct):
    kind: str
    element_id: int
    value: float | None
    """None for the model's setting."""
    source: Literal["last_report", "model", "no_output"]


class Variant(msgspec.Struct):
    description: str
    lost_mw: float | None
    """None if this variant's base case has no solution."""
    trip_count: int
    """The number of branches that protection opened."""
    violations: list[LimitViolation] = []
    """Its new or worse violations that the main result lacks, at most 100."""
    is_stopped: bool = False
    """It had reached its step limit, so `lost_mw` is a lower bound."""


class OutcomeRange(msgspec.Struct):
    min_lost_mw: float
    max_lost_mw: float
    variants: list[Variant]


class WhatIfResult(msgspec.Struct, kw_only=True):
    """Every number is simulated unless its own label says otherwise. With `cannot_answer` there are no numbers."""

    format_version: int
    version: int
    as_of: str
    mode: Mode
    label: Literal["simulated"]
    base_state_sha256: str
    cannot_answer: str | None = None
    steps: list[Step] = []
    lost_mw: float | None = None
    lost_bus_count: int | None = None
    restored_mw: float | None = None
    """The assumed load of the buses that the actions energize and that stay supplied."""
    lost_generation_mw: float | None = None
    """The output that `lost_generators` lose. None in a result of a release before 0.5."""
    lost_generators: list[LostGenerator] = []
    island_count: int | None = None
    islands: list[Island] = []
    violations: list[LimitViolation] = []
    """Those that the version did not have already, or that became worse."""
    existing_violations: list[LimitViolation] = []
    """Those of the version. Where its value is unknown, those of the base case, labelled `simulated`."""
    flow_changes: list[FlowChange] = []
    """The largest changes, at most 1,000."""
    flow_change_count: int | None = None
    flow_bounds: list[FlowBound] = []
    """Changed flows that have no single value, and so are not in `flow_changes`."""
    near_pickups: list[NearPickup] = []
    base_mismatch_mw: float | None = None
    """The largest difference between the base power flow and a flow that the version published."""
    assumptions: list[str] = []
    assumed_breakers: list[AssumedBreaker] = []
    assumed_branch_ends: list[AssumedBranchEnd] = []
    assumed_buses: list[AssumedBus] = []
    assumed_units: list[AssumedUnit] = []
    assumed_injections: list[AssumedInjection] = []
    assumed_outputs: list[AssumedOutput] = []
    assumed_settings: list[AssumedSetting] = []
    outcome_range: OutcomeRange | None = None
    """None with `cannot_answer`, without the variants, and in a result before release 0.5 whose variants agreed."""
    is_range_incomplete: bool = False
    """The variants were omitted, or one was stopped. A request with `all_variants` completes them."""
    warnings: list[str] = []


class WhatIfJob(msgspec.Struct, kw_only=True):
    id: str
    link: str
    status: JobStatus
    version: int
    as_of: str
    mode: Mode
    actions: list[Action]
    step_count: int = 0
    error: str | None = None
    warnings: list[str] = []
    """About the present, such as switching since the version; unlike `result`, these can change."""
    result: WhatIfResult | None = None
