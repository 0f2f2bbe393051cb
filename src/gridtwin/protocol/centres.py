"""What the API nodes of two centres exchange. Each centre only reads from the other."""

import msgspec

from gridtwin.protocol.alarms import Alarm
from gridtwin.protocol.overrides import Override
from gridtwin.runtime.credential_records import CredentialRecord

OVERRIDES_PATH = "/v1/partner/overrides"
COPY_PATH = "/v1/partner/copy-overrides"
ALARMS_PATH = "/v1/partner/alarms"
CREDENTIALS_PATH = "/v1/partner/credentials"
MODEL_PATH = "/v1/partner/model"
MODEL_FILE_PATH = "/v1/partner/model-file"


class PortableOverride(msgspec.Struct, frozen=True, array_like=True):
    """It names its sensor by definition, because rows and keys can differ between the centres."""

    sensor_id: str
    sensor_kind: str
    element_id: int
    side: str | None
    override: Override
    """Its `sensor_index` is 0."""
    location_hash: int = 0
    """Of the sensor's gateway and its element's buses, which its ID does not imply. Release 0.5.0 sends none."""


class OverridesQuery(msgspec.Struct):
    digests: dict[str, int]
    """Of the buckets whose records the caller has, by the keys of an earlier reply."""
    accepts_partial: bool = False
    """A caller of release 0.5.0 ignores `OverridesReply.problem`."""


class OverridesReply(msgspec.Struct):
    """With the caller's buckets, it has every override of the last 7 days that was durable before the query."""

    digests: dict[str, int]
    """Of every bucket."""
    records: dict[str, list[PortableOverride]]
    """Of the buckets whose digests differ from the query's."""
    time_us: int = 0
    """The cluster time of the centre that answers."""
    problem: str | None = None
    """Why some buckets are missing."""


class AlarmsReply(msgspec.Struct):
    revision: int
    as_of_us: int
    """Up to this time the conditions of the open alarms have held."""
    is_complete: bool
    alarms: list[Alarm]
    """Those with `handled_at`; unless `is_complete`, only those that changed after the caller's revision."""
    circuit_ids: dict[int, float] = {}
    """By alarm ID, the result of `find_circuit_id`. Release 0.5.0 sends none."""


class CredentialsQuery(msgspec.Struct):
    registry_order: tuple[int, int]
    """Of the answering centre's registry that the caller has."""
    records_digest: int


class CredentialsReply(msgspec.Struct):
    registry: bytes | None
    """None if the caller has it."""
    records: list[CredentialRecord] | None
    caller_order: tuple[int, int]
    """Of the caller's registry that the answering node has."""


class ModelReply(msgspec.Struct, frozen=True):
    model_hash: str
    stamp_us: int
    """Orders the runs of `model apply` at both centres. A copy of a model keeps its stamp."""
    copied_until_us: int | None = None
    """The answering centre has had the caller's overrides that were entered up to then. Release 0.5.0 sends none."""
