"""Copies the partner's overrides, and knows for which versions none is missing. It does no I/O of its own.

The records of both centres form one set, in which the newest of each target holds, so they need no order.

Invariant: a version whose as-of time follows the acknowledgement of an override, at either centre, has that override
or is not confirmed.

1. A pull that has stored every record grants a lease, which ends LEASE_DURATION_S after the pull *started*.
2. A lease confirms only the versions of its model that are late enough to contain those records.
3. A write is acknowledged once the partner has completed a pull that started after it, or else LEASE_DURATION_S after
   it was durable. By then every lease that lacks it has ended.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.model.times import format_time
from gridtwin.protocol.centres import OverridesReply, PortableOverride
from gridtwin.protocol.overrides import get_original

LEASE_DURATION_S = 3.0
MAX_CLOCK_RATE_ERROR = 0.01
PULL_INTERVAL_S = 0.5
RETRY_DELAY_S = 0.1
VISIBILITY_DELAY_US = 500_000
"""A version contains what its shard had acknowledged this long before its as-of time."""
MAX_LEAD_US = 2_000_000
"""A record that is dated later waits, because it would block every write to its target."""
MAX_CLOCK_OFFSET_US = 5_000_000
"""Clocks that differ by more can reverse the order of two people's writes, so a pull then grants no lease."""
FULL_PULL_INTERVAL_S = 600.0
"""It restores the records that this centre's log has lost."""
MAX_CONCURRENT_APPEND_COUNT = 32
YIELD_RECORD_COUNT = 100
"""So many are checked in one step of the event loop, which also delivers versions."""


class OverrideView(Protocol):
    """A centre's log, in one model."""

    @property
    def model_hash(self) -> str: ...

    async def list_buckets(self, digests: dict[str, int], since_us: int = 0) -> OverridesReply: ...

    def has_sensor(self, record: PortableOverride) -> bool: ...

    async def append_record(self, record: PortableOverride) -> None: ...


class OverrideSource(Protocol):
    async def open_view(self) -> OverrideView:
        """Return the view in the model of the latest version."""


class PartnerOverrides(Protocol):
    async def fetch_overrides(self, digests: dict[str, int]) -> OverridesReply: ...

    async def request_copy(self) -> None:
        """Return once the partner's `copy_now` has."""


class _Lease(NamedTuple):
    model_hash: str
    first_as_of_us: int
    last_as_of_us: int
    """It ends the lease even if this node's machine was paused with its monotonic clock."""
    end_s: float


class OverrideCopier:
    def __init__(self, source: OverrideSource, partner: PartnerOverrides, get_time_us: Callable[[], int]) -> None:
        self.problem: str | None = "no pull has finished yet"
        self.copied_until_us = 0
        """The latest entry time among the partner's records, as of the last complete pull."""
        self._newest_stored_us = 0
        self._later_records: list[PortableOverride] = []
        """Those of the last pull that are dated ahead of this centre's clock."""
        self._source, self._partner, self._get_time_us = source, partner, get_time_us
        self._leases: list[_Lease] = []
        self._digests: dict[str, int] = {}
        self._model_hash = ""
        self._first_as_of_us = 0
        self._next_full_pull_s = 0.0
        self._waiters: list[asyncio.Future[str | None]] = []
        self._has_waiters = asyncio.Event()

    def is_confirmed(self, model_hash: str, as_of_us: int) -> bool:
        """Return whether the version has every override that the partner acknowledged before its as-of time."""
        now_s = _get_monotonic_time_s()
        return any(
            now_s < lease.end_s and lease.first_as_of_us <= as_of_us < lease.last_as_of_us
            for lease in self._leases
            if lease.model_hash == model_hash
        )

    def require_no_later_record(self, record: PortableOverride) -> None:
        """Refuse a write that an earlier one at the partner would replace, because a faster clock has dated that."""
        for other in self._later_records:
            time_us = other.override.entered_at_us
            if _get_target(other) == _get_target(record) and time_us >= record.override.created_at_us:
                raise UnavailableError(
                    f"the partner centre has an override of this target with created_at={format_time(time_us)}, ahead "
                    "of this centre's clock, so nothing was changed; enter it at the partner",
                    1.0,
                )

    async def wait_until_copied(self) -> bool:
        """Rule 3, after a write. Return whether the partner has it."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LEASE_DURATION_S * (1 + MAX_CLOCK_RATE_ERROR)):
                while True:
                    with contextlib.suppress(GridtwinError):
                        await self._partner.request_copy()
                        return True
                    await asyncio.sleep(RETRY_DELAY_S)
        return False

    async def copy_now(self) -> None:
        """Return after a complete pull that starts after this call, or raise UnavailableError."""
        self._waiters.append(waiter := asyncio.get_running_loop().create_future())
        self._has_waiters.set()
        if (problem := await waiter) is not None:
            raise UnavailableError(problem)

    async def run(self) -> None:
        while True:
            waiters, self._waiters = self._waiters, []
            self._has_waiters.clear()
            try:
                await self._pull_overrides()
                self.problem = None
            except GridtwinError as error:
                self.problem = str(error)
            except Exception as error:  # Nothing that the partner sends may end the API nodes of this centre too.
                self.problem = repr(error)
            except BaseException:
                self.problem, waiters = "the copying has stopped", waiters + self._waiters
                raise
            finally:
                for waiter in waiters:
                    if not waiter.done():
                        waiter.set_result(self.problem)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PULL_INTERVAL_S):
                    await self._has_waiters.wait()

    async def _pull_overrides(self) -> None:
        started_s, started_us = _get_monotonic_time_s(), self._get_time_us()
        view = await self._source.open_view()
        if view.model_hash != self._model_hash or started_s >= self._next_full_pull_s:
            self._model_hash, self._digests = view.model_hash, {}
            self._next_full_pull_s = started_s + FULL_PULL_INTERVAL_S
        reply = await self._partner.fetch_overrides(self._digests)
        offset_us = reply.time_us - min(max(reply.time_us, started_us), self._get_time_us())
        problems = await self._store_records(view, [record for items in reply.records.values() for record in items])
        self._digests = {
            key: digest
            for key, digest in reply.digests.items()
            if problems.keys().isdisjoint(reply.records.get(key, ()))
        }
        if abs(offset_us) > MAX_CLOCK_OFFSET_US:
            raise UnavailableError(f"the partner's clock differs from this centre's by {offset_us / 1e6:+.0f} s")
        if problems:
            raise UnavailableError(next(iter(problems.values())))
        if reply.problem is not None:
            raise UnavailableError(f"at the partner, {reply.problem}")
        self.copied_until_us = self._newest_stored_us
        end_us = started_us + round(LEASE_DURATION_S * 1e6)
        lease = _Lease(view.model_hash, self._first_as_of_us, end_us, started_s + LEASE_DURATION_S)
        self._leases = [*(item for item in self._leases if item.end_s > started_s), lease]

    async def _store_records(self, view: OverrideView, records: list[PortableOverride]) -> dict[PortableOverride, str]:
        """Return why each record that is still missing could not be stored."""
        records, latest_us = _omit_cancelled(records), self._get_time_us() + MAX_LEAD_US
        self._later_records = [
            item for item in records if item.override.created_at_us > latest_us and not item.override.is_cancelled
        ]
        if not records:
            return {}
        own = await view.list_buckets({}, min(record.override.created_at_us for record in records))
        stored = {replace(record, location_hash=0) for items in own.records.values() for record in items}
        missing = {record for record in records if replace(record, location_hash=0) not in stored}
        problems, later_records = {}, set(self._later_records)
        for count, record in enumerate(missing, 1):
            if count % YIELD_RECORD_COUNT == 0:
                await asyncio.sleep(0)
            if not view.has_sensor(record):
                problems[record] = f"an override is for sensor_id={record.sensor_id!r}, which differs in this model"
            elif record in later_records:
                time = format_time(record.override.created_at_us)
                problems[record] = f"an override has created_at={time}, ahead of this centre's clock"
        problems |= await _append_records(view, missing - problems.keys())
        entry_times_us = (
            item.override.entered_at_us for item in records if item not in problems and not item.override.is_cancelled
        )
        self._newest_stored_us = max([self._newest_stored_us, *entry_times_us])
        # Another node may have stored the others a moment ago.
        times_us = [record.override.created_at_us for record in records if not record.override.is_cancelled]
        newest_us = max((time_us for time_us in times_us if time_us <= latest_us), default=0)
        self._first_as_of_us = max(self._get_time_us() + VISIBILITY_DELAY_US, newest_us)
        return problems


async def _append_records(view: OverrideView, records: Iterable[PortableOverride]) -> dict[PortableOverride, str]:
    """Return the cause of each failure, which affects only the records of the same target."""
    problems: dict[PortableOverride, str] = {}
    target_problems: dict[object, str] = {}

    async def append_record(record: PortableOverride) -> None:
        if (target := _get_target(record)) not in target_problems:
            try:
                return await view.append_record(record)
            except UnavailableError as error:
                target_problems[target] = str(error)
        problems[record] = target_problems[target]

    # Newest first, so that no version applies a report without the withdrawal that came with it.
    for group in _split_by_rank(records):
        for start in range(0, len(group), MAX_CONCURRENT_APPEND_COUNT):
            await asyncio.gather(*map(append_record, group[start : start + MAX_CONCURRENT_APPEND_COUNT]))
    return problems


def _get_target(record: PortableOverride) -> object:
    return record.sensor_id if record.override.kind == "suppression" else (record.element_id, record.side)


def _omit_cancelled(records: list[PortableOverride]) -> list[PortableOverride]:
    """A record that a wrong clock has dated counts as never logged. Its cancellation stays."""

    def get_key(record: PortableOverride) -> PortableOverride:
        return replace(record, override=get_original(record.override))

    cancelled = {get_key(record) for record in records if record.override.is_cancelled}
    return [item for item in records if not cancelled or item.override.is_cancelled or get_key(item) not in cancelled]


def _split_by_rank(records: Iterable[PortableOverride]) -> list[list[PortableOverride]]:
    """Return the newest record of each kind and element, and then all others."""
    newest: dict[object, PortableOverride] = {}
    others = []
    for record in sorted(
        records, key=lambda item: (-item.override.entered_at_us, -item.override.created_at_us, item.sensor_id)
    ):
        if record.override.is_cancelled or newest.setdefault(_get_target(record), record) is not record:
            others.append(record)
    return [list(newest.values()), others]


def _get_monotonic_time_s() -> float:
    return asyncio.get_running_loop().time()
