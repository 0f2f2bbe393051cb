"""The JSON bodies of the HTTP API that both the API node and `OperatorClient` know. Times are RFC 3339 text."""

from typing import Annotated, Any, Literal

import msgspec

ExportFormat = Literal["json", "arrow", "csv", "parquet", "matpower", "study", "raw", "xiidm"]
LabelName = Literal["observed", "inferred", "unknown"]


class ErrorDetail(msgspec.Struct, omit_defaults=True):
    code: str
    message: str
    retry_after_s: float | None = None


class ErrorResponse(msgspec.Struct):
    error: ErrorDetail


class PairStatus(msgspec.Struct, frozen=True):
    """What a centre with a partner says about a version."""

    centre: str
    """The version's number holds only there."""
    partner: str
    overrides_may_be_outdated: bool
    """A crew report or suppression may have been entered or withdrawn at the partner, and be missing here."""
    is_model_outdated: bool
    """The partner has a newer model, which this centre has yet to activate."""


PAIR_HEADER = "Gridtwin-Pair"
"""With the latest version of a centre that has a partner: its PairStatus as JSON."""
DEGRADED_HEADER = "Gridtwin-Degraded"
"""In every response of such a centre while its latest version is stale or has lost its telemetry."""


class VersionStatus(msgspec.Struct, kw_only=True):
    """The latest version, and a claim about its age that expires."""

    version: int
    as_of: str
    stale: bool
    stale_areas: list[int]
    age_s: float
    """How far `as_of` is behind the present. Add the time since the request was sent; above 5 s it is stale."""
    telemetry_lost: bool = False
    """Most of the selected areas are silent."""
    silent_areas: list[int] = []
    """The areas in which most gateways are silent, or no voltage is known."""
    silent_gateway_count: int = 0
    area_count: int = 0
    """The number of selected areas."""
    pair: PairStatus | msgspec.UnsetType = msgspec.UNSET


class VersionReport(msgspec.Struct, kw_only=True, omit_defaults=True):
    """A report on the latest version has these fields of VersionStatus. One on a stored version omits them."""

    stale: bool = False
    stale_areas: list[int] = []
    age_s: float | None = None
    telemetry_lost: bool = False
    silent_areas: list[int] = []
    area_count: int = 0
    pair: PairStatus | None = None


class VersionInfo(msgspec.Struct, omit_defaults=True):
    version: int
    as_of: str
    committed_at: str
    model_hash: str
    skipped_ranges: tuple[tuple[int, int], ...] = ()
    """The first and last of the earlier numbers that each restore, or start of the whole cluster, has skipped."""


class StateDocument(msgspec.Struct, kw_only=True):
    """Each quantity of an element is an object with `value`, `label` and, if analog, `sigma`."""

    version: int
    as_of: str
    buses: list[dict[str, Any]]
    branches: list[dict[str, Any]]
    breakers: list[dict[str, Any]]
    settings: list[dict[str, Any]] = []


class AreaColumns(msgspec.Struct):
    """Area a owns the rows from `start[a]` up to `start[a + 1]` of each table."""

    bus_start: list[int]
    branch_start: list[int]
    breaker_start: list[int]
    gateway_start: list[int]


class BusColumns(msgspec.Struct):
    id: list[int]
    name: list[str]
    substation_index: list[int]
    base_kv: list[float]
    min_voltage_pu: list[float | None]
    max_voltage_pu: list[float | None]
    is_zero_injection: list[bool]
    source_id: list[str] = []
    """The identifiers of a RAW, CGMES or XIIDM file. The list is empty for other models, as are those below."""
    has_shunt: list[bool] = []
    """Empty unless the model has switches."""


class BranchColumns(msgspec.Struct):
    id: list[int]
    name: list[str]
    kind: list[int]
    """0 is a line, 1 a transformer and 2 a coupler."""
    from_bus_index: list[int]
    to_bus_index: list[int]
    rating_mva: list[float | None]
    is_from_closed: list[bool]
    is_to_closed: list[bool]
    key: list[int] = []
    """A branch keeps its key through every model change, also if its ID is a row number that changes."""
    rating_voltage_pu: list[float | None] = []
    """If not null, the rating is a current: the one that carries `rating_mva` at this voltage."""
    to_rating_voltage_pu: list[float | None] = []
    """If not null, it replaces `rating_voltage_pu` at the to end. An end with 0 has no limit."""
    source_id: list[str] = []
    switch_kind: list[int] = []
    """0 is no switch, 1 one of unstated kind, 2 a breaker, 3 a disconnector and 4 a load-break switch."""


class BreakerColumns(msgspec.Struct):
    id: list[str]
    branch_index: list[int]
    side: list[int]
    """0 is the from end and 1 the to end."""
    gateway_index: list[int]
    is_manual: list[bool] = []
    """True for a switch without a sensor, which only crew reports and flows decide. Empty if there is none."""


class GeneratorColumns(msgspec.Struct):
    id: list[int]
    bus_index: list[int]
    source_id: list[str] = []


class ShuntColumns(msgspec.Struct):
    """A row for each step of each switched shunt."""

    id: list[int] = []
    bus_index: list[int] = []


class SubstationColumns(msgspec.Struct):
    name: list[str]
    x_km: list[float]
    y_km: list[float]


class GridModel(msgspec.Struct):
    """The static model, as columns whose rows are in the order of the rows of a decoded state."""

    model_hash: str
    areas: AreaColumns
    buses: BusColumns
    branches: BranchColumns
    breakers: BreakerColumns
    generators: GeneratorColumns
    substations: SubstationColumns
    gateway_ids: list[str]
    shunts: ShuntColumns = msgspec.field(default_factory=ShuntColumns)

    @property
    def area_count(self) -> int:
        return len(self.areas.bus_start) - 1


class Violation(msgspec.Struct, kw_only=True, omit_defaults=True):
    kind: Literal["overload", "undervoltage", "overvoltage"]
    element_id: int
    """A branch for an overload, and otherwise a bus."""
    name: str
    area: int
    value: float
    """`loading_percent` or `voltage_pu`."""
    sigma: float
    label: LabelName
    limit: float
    probability: float
    """That the true value is beyond the limit."""
    is_lower_bound: bool = False
    """The loading is unknown. `value` is the least that the known flows allow, and `probability` is that of `value`."""


class ViolationReport(VersionReport, kw_only=True):
    version: int
    as_of: str
    violation_count: int
    unknown_count: int
    """Voltages and rated loadings that could not be checked."""
    violations: list[Violation]


class SensorInfo(msgspec.Struct, kw_only=True):
    sensor_id: str
    sensor_index: int
    """The row in one model, as in an update's rejections."""
    sensor_key: int = -1
    """Permanent, as in the field `sensor_index` of stored readings."""
    gateway_id: str
    kind: str
    element_id: int
    side: Literal["from", "to"] | None
    sigma: float | None
    reporting: Literal["periodic", "on_change"]


class RejectedSensor(msgspec.Struct, kw_only=True):
    sensor: SensorInfo
    reason: str
    since: str


class RejectionReport(VersionReport, kw_only=True):
    version: int
    as_of: str
    rejection_count: int
    sensors: list[RejectedSensor]


class ClusterTime(msgspec.Struct):
    time: str


class Reading(msgspec.Struct):
    sensor_id: str
    event_time: str
    value: float | str
    """A number, or a breaker position."""
    quality: list[str]
    """Empty for a good reading."""
    is_conflict: bool
    """The same sensor and event time also has another value, so neither is trusted."""


class ReadingPage(msgspec.Struct):
    readings: list[Reading]
    next_after: str | None
    """The `after` parameter for the next page; null on the last."""


class GatewayChecksums(msgspec.Struct):
    gateway_id: str
    counts: list[int]
    checksums: list[str]
    """64 bits each, in hexadecimal."""


GatewayStatus = Literal["unknown", "silent", "replaying", "reporting"]
GatewayTimeliness = Literal["current", "late", "silent", "expired"]


class GatewayInfo(msgspec.Struct, kw_only=True):
    gateway_id: str
    area: int
    status: GatewayStatus
    """`silent`: its `timeliness` is `silent` or `expired`. `unknown`: no replica of its shard answered."""
    timeliness: GatewayTimeliness | None = None
    """`late`: a flush is overdue. `silent`: by over 1 s. `expired`: it has not reported up to the last 5 s."""
    is_connected: bool
    reported_until: str | None
    gaps: list[tuple[str, str]]
    backlog_reading_count: int
    expected_completion: str | None
    clock_lead_s: float | None
    invalid_reading_count: int
    late_reading_share: float | None = None
    """Of the readings that its log nodes have received, those over 1 s old when reported, as a slow device's are."""


class GatewayReport(msgspec.Struct, kw_only=True):
    time: str
    counts: dict[GatewayStatus, int]
    backlog_reading_count: int
    expected_completion: str | None
    gateways: list[GatewayInfo]
    stale: bool = False
    """`OperatorClient` sets this if the response came over 5 s after the request."""


OverrideKind = Literal["breaker_position", "suppression"]


class OverrideRequest(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    kind: OverrideKind
    sensor_id: str
    """For a breaker position, the breaker's ID."""
    reason: str
    duration_s: Annotated[float, msgspec.Meta(ge=0, le=7 * 86_400)] | None
    """0 withdraws the override of this kind and sensor. With null, the report of a switch without a sensor lasts until
    it is withdrawn."""
    position: Literal["open", "closed"] | None = None
    created_at: str | None = None
    """A recent time from /v1/time. With it, a copy of this request that is delayed cannot undo a later one."""
    replaces: str | msgspec.UnsetType | None = msgspec.UNSET
    """The `created_at` of the override that the author saw, or null for none. Another in force causes a refusal."""


class OverrideInfo(msgspec.Struct, kw_only=True):
    kind: OverrideKind
    sensor: SensorInfo
    position: Literal["open", "closed"] | None
    author: str
    reason: str
    created_at: str
    expires_at: str
    overruled_at: str | None = None
    """When newer readings refuted the crew's report, which from then on never applies."""
    is_until_withdrawn: bool = False
    """The cluster keeps `expires_at` at least 3 days ahead."""
    may_be_outdated: bool | msgspec.UnsetType = msgspec.UNSET
    """In the list of a centre with a partner: it may have been replaced or withdrawn there."""
    is_copied: bool | msgspec.UnsetType = msgspec.UNSET
    """In the response to a write: the partner has stored it too. Otherwise the partner warns its operators."""


API_NODES_HEADER = "Gridtwin-Api-Nodes"
"""In every response to an authenticated request: the API nodes, as JSON `[[host, port], ...]`."""


class AuditRecord(msgspec.Struct, kw_only=True):
    id: str
    time: str
    name: str
    role: str
    method: str
    path: str
    body: str
    status: int | None = None
    """The HTTP status; null if the node failed while it executed the request."""
    format_version: int = 1
