"""Groups a table's override records by their creation time, so that a partner centre reads only what has changed."""

import weakref
from collections import defaultdict

import msgspec
from xxhash import xxh3_64_intdigest

from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US, Override, OverrideIndex

BUCKET_DURATION_US = 6 * 3_600_000_000


class OverrideBucketsRequest(msgspec.Struct, frozen=True):
    """Answered with OverrideBuckets that cover every acknowledged record created from `since_us` on."""

    model_hash: str
    since_us: int
    digests: dict[int, int]


class OverrideBuckets(msgspec.Struct):
    digests: dict[int, int]
    """By `created_at_us // BUCKET_DURATION_US`."""
    records: dict[int, list[Override]]
    """With rows of the model, for the buckets whose digests differ from the request's."""


class BucketIndex:
    """It follows an OverrideIndex from the first request on, so a cluster without a partner keeps none."""

    def __init__(self, index: OverrideIndex) -> None:
        self._records: defaultdict[int, set[Override]] = defaultdict(set)
        self._digests: defaultdict[int, int] = defaultdict(int)
        for record in index.list_records():
            self._add_record(record)
        index.on_record = self._add_record

    def select_buckets(self, since_us: int, known_digests: dict[int, int]) -> OverrideBuckets:
        digests = {key: digest for key, digest in self._digests.items() if key >= since_us // BUCKET_DURATION_US}
        changed = (key for key, digest in digests.items() if known_digests.get(key) != digest)
        return OverrideBuckets(digests, {key: list(self._records[key]) for key in changed})

    def forget_buckets(self, before_us: int) -> None:
        for key in [key for key in self._digests if key < before_us // BUCKET_DURATION_US]:
            del self._digests[key], self._records[key]

    def _add_record(self, record: Override) -> None:
        if record not in (records := self._records[key := record.created_at_us // BUCKET_DURATION_US]):
            records.add(record)
            self._digests[key] ^= xxh3_64_intdigest(msgspec.json.encode(record)) >> 1


_bucket_indexes: weakref.WeakKeyDictionary[OverrideIndex, BucketIndex] = weakref.WeakKeyDictionary()


def select_buckets(index: OverrideIndex, request: OverrideBucketsRequest, now_us: int) -> OverrideBuckets:
    if (buckets := _bucket_indexes.get(index)) is None:
        buckets = _bucket_indexes[index] = BucketIndex(index)
    buckets.forget_buckets(min(request.since_us, now_us - MAX_OVERRIDE_DURATION_US) - BUCKET_DURATION_US)
    return buckets.select_buckets(request.since_us, request.digests)
