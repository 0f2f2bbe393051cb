"""One version of some areas as a client holds it, with a claim to be current that expires."""

import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.errors import GridtwinError, NotFoundError
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, State, ValueFlag
from gridtwin.protocol.operator import PairStatus
from gridtwin.protocol.subscription import STALE_AFTER_S, UpdateHeader, is_telemetry_lost
from gridtwin.versions import codec


def read_monotonic_clock_s() -> float:
    """Return a monotonic time that, on Linux, also advances while the machine is suspended."""
    if hasattr(time, "CLOCK_BOOTTIME"):
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()


@dataclass(frozen=True, slots=True)
class CurrencyClaim:
    """A server's statement that a version was `age_at_request_s` old when a request of this client arrived."""

    requested_at_s: float
    """When the client sent that request, by `read_monotonic_clock_s`."""
    age_at_request_s: float
    stale_areas: frozenset[int] = frozenset()
    silent_areas: frozenset[int] = frozenset()
    """The areas in which most gateways are silent, or no voltage is known."""
    silent_gateway_count: int = 0
    pair: PairStatus | None = None

    @classmethod
    def from_header(cls, header: UpdateHeader, requested_at_s: float) -> "CurrencyClaim":
        stale_areas, silent_areas = frozenset(header.stale_areas), frozenset(header.silent_areas)
        age_s, pair = header.age_us / 1e6, header.pair or None
        return cls(requested_at_s, age_s, stale_areas, silent_areas, header.silent_gateway_count, pair)

    def get_age_s(self) -> float:
        """Return an upper bound on how far the version's as-of time is behind the newest acknowledged reading."""
        return max(0.0, self.age_at_request_s + read_monotonic_clock_s() - self.requested_at_s)

    def is_expired(self) -> bool:
        return max(self.get_age_s(), read_monotonic_clock_s() - self.requested_at_s) > STALE_AFTER_S


class ModelMismatchError(GridtwinError):
    """A program was about to read an update's rows as those of another model."""


class EncodedKeyframe:
    """A keyframe that is decoded on first use and then shared by the updates that refer to it."""

    def __init__(self, data: bytes) -> None:
        self.data = data

    @cached_property
    def decoded(self) -> codec.Keyframe:
        return codec.decode_keyframe(self.data)


class Update:
    """The subscribed areas at exactly one version. An area is decoded when it is first read."""

    def __init__(
        self,
        version: int,
        as_of_us: int,
        claim: CurrencyClaim,
        keyframes: Mapping[int, EncodedKeyframe],
        deltas: Mapping[int, bytes],
        model_hash: str = "",
        fetched_hashes: Collection[str] = (),
    ) -> None:
        self.model_hash = model_hash
        """Its rows are those of `OperatorClient.get_model(model_hash)`."""
        self._fetched_hashes = fetched_hashes
        self.version = version
        self.centre = claim.pair.centre if claim.pair else ""
        """The centre whose number `version` is; empty for a cluster without a partner."""
        self.is_centre_change = False
        """Whether the previous update of this subscription came from the other centre."""
        self.as_of_us = as_of_us
        self.claim = claim
        self.areas = list(deltas)
        self.keyframes = keyframes
        self.deltas = deltas
        self._states: dict[int, State] = {}

    @classmethod
    def from_response(
        cls,
        header: UpdateHeader,
        claim: CurrencyClaim,
        keyframes: Mapping[int, bytes],
        deltas: Mapping[int, bytes],
        fetched_model_hashes: Collection[str],
    ) -> "Update":
        """Return the update of a response that has the keyframe of each of its areas."""
        encoded = {area: EncodedKeyframe(data) for area, data in keyframes.items()}
        return cls(header.version, header.as_of_us, claim, encoded, deltas, header.model_hash, fetched_model_hashes)

    def get_state(self, area: int) -> State:
        """Return the area's values and labels as published, which hold at `as_of_us`.

        Raises ModelMismatchError if the client has fetched a model, but never this update's.
        """
        if self._fetched_hashes and self.model_hash not in self._fetched_hashes:
            raise ModelMismatchError(
                f"version={self.version} has model_hash={self.model_hash}, whose rows differ from those of the models "
                "that this client has fetched; call `await client.get_model(update.model_hash)` first"
            )
        if area not in self._states:
            if area not in self.deltas:
                raise NotFoundError(f"area={area} is not subscribed")
            self._states[area] = codec.decode_state(self.keyframes[area].decoded, self.deltas[area])
        return self._states[area]

    def get_current_breakers(self, area: int) -> RecordArray:
        """Return the area's breakers as they may be shown now: evidence has aged, and expired evidence is unknown."""
        breakers = self.get_state(area).breakers.copy()
        age_us = breakers["evidence_age_us"].astype(np.int64) + round(self.get_age_s() * 1e6)
        breakers["evidence_age_us"] = np.minimum(age_us, NO_AGE_US)
        is_override = (breakers["flags"] & ValueFlag.OVERRIDE.value) != 0
        is_expired = (age_us > MAX_READING_AGE_US) & (breakers["label"] != Label.UNKNOWN) & ~is_override
        breakers["label"][is_expired] = Label.UNKNOWN
        breakers["reason"][is_expired] = Reason.NO_EVIDENCE
        breakers["position"][is_expired] = 0
        return breakers

    @property
    def overrides_may_be_outdated(self) -> bool:
        """Whether a crew report or suppression may have been entered or withdrawn at the other centre. Show this."""
        return self.claim.pair is not None and self.claim.pair.overrides_may_be_outdated

    def get_age_s(self) -> float:
        return self.claim.get_age_s()

    def get_stale_areas(self) -> frozenset[int]:
        """Return the areas that must be shown as stale now."""
        return frozenset(self.areas) if self.claim.is_expired() else self.claim.stale_areas

    def is_telemetry_lost(self) -> bool:
        """Return whether most areas are silent. Such a version can be current and still say almost nothing."""
        return is_telemetry_lost(len(self.claim.silent_areas), len(self.areas))

    def is_stale(self, area: int | None = None) -> bool:
        """Return whether `area`, or by default the update as a whole, must be shown as stale now."""
        if self.claim.is_expired():
            return True
        return len(self.claim.stale_areas) == len(self.areas) if area is None else area in self.claim.stale_areas
