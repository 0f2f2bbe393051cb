# N5: one late gateway held the whole grid's as-of time back

**Found by** an independent, model-run check of the core under link faults. After a brief delay of others, versions stayed 1.3 s old.

**Cause.** A raised lag falls only to the shards' arrival delay, a percentile that is the maximum for up to six gateways.

**Fix.** The arrival delay ignores a shard's two latest gateways, as the raising of the lag already did.

**Test.** `test_one_late_gateway_does_not_keep_the_extra_lag` in tests/versions/test_lateness.py.

**Cost.** With at most two gateways in each shard, a lasting delay makes the lag fall and rise again after each hold.
