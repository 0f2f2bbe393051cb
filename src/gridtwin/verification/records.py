"""What each participant sent and received. Recorders write these; checks read nothing else but ground truth."""

import hashlib

import msgspec
import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.state import State
from gridtwin.simulator.record import GatewayRecord
from gridtwin.simulator.scenario import Scenario
from gridtwin.verification.serialization import FORMAT_VERSION
from gridtwin.verification.summary import Findings, Participant

UPDATE_DTYPE = np.dtype([("version", "<i8"), ("as_of_us", "<i8"), ("received_at_us", "<i8")])
DISPLAY_DTYPE = np.dtype([("time_us", "<i8"), ("update_index", "<i4"), ("is_stale", "?")])
SHOWN_STEP_DTYPE = np.dtype([("step_index", "<i4"), ("shown_at_us", "<i8"), ("as_of_us", "<i8")])
WRONG_BREAKER_DTYPE = np.dtype([("breaker_index", "<i4"), ("start_us", "<i8"), ("end_us", "<i8")])
MAX_DURATIONS_S = {"false_value": 1.0, "wrong_breaker": 5.0, "wrong_energization": 5.0}
"""For each table of VersionErrors."""
ERROR_DTYPE = np.dtype([("index", "<i4"), ("value", "<f4"), ("sigma", "<f4"), ("true_value", "<f4")])
POLL_DTYPE = np.dtype([("node_index", "<i4"), ("sent_at_us", "<i8"), *UPDATE_DTYPE.descr, ("is_stale", "?")])
USAGE_DTYPE = np.dtype(
    [
        ("time_us", "<i8"),
        ("node_index", "<i4"),
        ("cpu_s", "<f8"),
        ("background_cpu_s", "<f8"),  # Of compaction on a log node, and of N-1 on a what-if node.
        ("resident_bytes", "<i8"),
    ]
)


class Run(msgspec.Struct, frozen=True):
    scenario: Scenario
    seed: int
    start_time_us: int

    def compute_id(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:16]


class SubscriberRecord(msgspec.Struct):
    name: str
    areas: IndexArray
    updates: RecordArray
    """UPDATE_DTYPE, in the order received."""
    digests: RecordArray
    """uint32, shape (update_count, area_count): a hash of each area's encoded bytes."""
    displays: RecordArray
    """DISPLAY_DTYPE: what the client showed at regular times. `update_index` is -1 before the first update."""
    shown_steps: RecordArray
    """SHOWN_STEP_DTYPE. A step of the subscribed areas that is absent never showed."""
    wrong_breakers: RecordArray
    """WRONG_BREAKER_DTYPE: periods in which a wrong position was shown as known and current."""
    reread_digests: dict[int, RecordArray] = {}
    """By update index: the digests of the same version, requested again after the run. Empty if that failed."""
    first_displays: dict[int, str] = {}
    """By step index, if the first version as of the step did not show it: the watched value's label and reason."""


class StateSample(msgspec.Struct):
    version: int
    as_of_us: int
    received_at_us: int
    state: State
    fault_index: int | None = None
    """The scenario's node fault during which the sample was taken; None for a random sample."""
    omitted_flows: FloatArray | None = None
    """See `model_projection.sum_omitted_flows`."""


class VersionErrors(msgspec.Struct):
    """Each table is ERROR_DTYPE, sorted by index: a row of the quantity vector, a breaker or a bus."""

    as_of_us: int
    received_at_us: int
    value_count: int
    """The published voltages and powers."""
    values: RecordArray
    breakers: RecordArray
    buses: RecordArray

    @property
    def tables(self) -> tuple[RecordArray, RecordArray, RecordArray]:
        return self.values, self.breakers, self.buses


class InspectorRecord(msgspec.Struct):
    subscriber: SubscriberRecord
    findings: Findings
    """Of the checks on every version, which run live because the versions are too large to keep."""
    known_counts: RecordArray
    """Shape (update_count, area_count): the published voltages and powers."""
    flagged_good_counts: Int64Array
    """Per update: the rejected sensors that are never corrupt."""
    ever_flagged_good_count: int
    flagged_at_us: Int64Array
    """Per corruption: when a version that lists its sensor was first received; 0 if never."""
    samples: list[StateSample]
    violating_samples: list[StateSample] = []
    """The first versions that failed a live check, for diagnosis."""
    errors: list[VersionErrors] = []
    """Of each version of the measured period, before exemptions."""


class StoredDigests(msgspec.Struct):
    """The cluster's counts and checksums for some `rows` of a DigestTable."""

    rows: Int64Array
    count: Int64Array
    checksum: RecordArray
    first_interval: int = 0
    """The earlier columns are past the retention time, and are omitted."""


class RawSample(msgspec.Struct):
    """The readings that the cluster returned for one gateway and period."""

    gateway_index: int
    flush_index: int
    start_us: int
    end_us: int
    sensor_index: IndexArray
    event_time_us: Int64Array
    value: RecordArray


class StorageRecord(msgspec.Struct):
    gateways: GatewayRecord
    live: StoredDigests
    backlog: StoredDigests
    raw_samples: list[RawSample]
    read_errors: list[str]


class ProberRecord(msgspec.Struct):
    polls: RecordArray
    """POLL_DTYPE: plain HTTP requests for the latest version, which carry no version token."""
    findings: Findings
    """Of the checks on exports, history answers and what-if results."""


class ServerRecord(msgspec.Struct):
    names: list[str]
    roles: list[str]
    usage: RecordArray
    """USAGE_DTYPE. The CPU times are cumulative across restarts."""
    findings: Findings
    disk_usage: list[tuple[int, int, int]] = []
    """(time_us, bytes in the data directory, bytes in the archive), of a cluster on this machine with an archive."""


class Record(msgspec.Struct):
    """One participant's file."""

    run: Run
    participant: Participant
    host_name: str = ""
    clock_offset_ms: float | None = None
    cpu_cores: float = 0.0
    storage: StorageRecord | None = None
    subscribers: list[SubscriberRecord] = []
    inspector: InspectorRecord | None = None
    prober: ProberRecord | None = None
    servers: ServerRecord | None = None
    format_version: int = FORMAT_VERSION
