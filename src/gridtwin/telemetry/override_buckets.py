"""Groups a table's override records by their creation time, so that a partner centre reads only what has changed.

A recent record is in the bucket of its minute, so that a write costs little. An older one is in that of its hour, so
that a week has few digests.
"""

import weakref
from collections import defaultdict

import msgspec
from xxhash import xxh3_64_intdigest

from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US, Override, OverrideIndex

MINUTE_US = 60_000_000
HOUR_US = 60 * MINUTE_US


class OverrideBucketsRequest(msgspec.Struct, frozen=True):
    """Answered with OverrideBuckets that cover every acknowledged record created from `since_us` on."""

    model_hash: str
    since_us: int
    digests: dict[int, int]


class OverrideBuckets(msgspec.Struct):
    digests: dict[int, int]
    """By the start of the bucket. One that becomes an hour's keeps its digest only if it gains no record."""
    records: dict[int, list[Override]]
    """With rows of the model, for the buckets whose digests differ from the request's."""


class _Bucket:
    def __init__(self) -> None:
        self.records: set[Override] = set()
        self.digest = 0


class BucketIndex:
    """It follows an OverrideIndex from the first request on, so a cluster without a partner keeps none."""

    def __init__(self, index: OverrideIndex, now_us: int) -> None:
        self._buckets: defaultdict[int, _Bucket] = defaultdict(_Bucket)
        self._minutes_start_us = _get_minutes_start_us(now_us)
        for record in index.list_records():
            self._add_record(record)
        index.on_record = self._add_record

    def select_buckets(self, since_us: int, known_digests: dict[int, int]) -> OverrideBuckets:
        first_key = self._get_key(since_us)
        digests = {key: bucket.digest for key, bucket in self._buckets.items() if key >= first_key}
        changed = (key for key, digest in digests.items() if known_digests.get(key) != digest)
        return OverrideBuckets(digests, {key: list(self._buckets[key].records) for key in changed})

    def advance_time(self, now_us: int) -> None:
        """Merge the minutes of past hours, and forget what can no longer replace a record in force."""
        if (start_us := _get_minutes_start_us(now_us)) <= self._minutes_start_us:
            return
        self._minutes_start_us = start_us
        for key in list(self._buckets):
            if key < start_us - MAX_OVERRIDE_DURATION_US - HOUR_US:
                del self._buckets[key]
            elif (hour_key := self._get_key(key)) != key:
                source, target = self._buckets.pop(key), self._buckets[hour_key]
                target.records |= source.records
                target.digest ^= source.digest

    def _get_key(self, time_us: int) -> int:
        return time_us - time_us % (HOUR_US if time_us < self._minutes_start_us else MINUTE_US)

    def _add_record(self, record: Override) -> None:
        if record not in (bucket := self._buckets[self._get_key(record.created_at_us)]).records:
            bucket.records.add(record)
            bucket.digest ^= xxh3_64_intdigest(msgspec.json.encode(record)) >> 1


_bucket_indexes: weakref.WeakKeyDictionary[OverrideIndex, BucketIndex] = weakref.WeakKeyDictionary()


def select_buckets(index: OverrideIndex, request: OverrideBucketsRequest, now_us: int) -> OverrideBuckets:
    if (buckets := _bucket_indexes.get(index)) is None:
        buckets = _bucket_indexes[index] = BucketIndex(index, now_us)
    # The caller's clock counts too, so that one log node with a fast clock forgets nothing.
    buckets.advance_time(min(now_us, request.since_us + MAX_OVERRIDE_DURATION_US))
    return buckets.select_buckets(request.since_us, request.digests)


def _get_minutes_start_us(now_us: int) -> int:
    """A write is dated at most a few minutes back."""
    return (now_us - 5 * MINUTE_US) // HOUR_US * HOUR_US
