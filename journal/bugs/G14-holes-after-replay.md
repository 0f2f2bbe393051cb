# G14: past states had holes after a complete replay

**Found.** An independent, model-run test of the clients. After an outage of 28 s and a complete replay, 5 to 7 of 27
past states had the gateway's on-change values unknown.

**Cause.** The event-time index has only the end of a reported interval, and history scanned only up to T + 1 s. An
offline client claims several seconds with one batch, so the claim on T was found only if it shared an entry with
earlier readings.

**Fix.** `has_valid_claim` bounds a claim to 16 s for every reader: the table, summaries and the breaker index. Each
scans up to T + 16 s. A disconnected client writes a heartbeat every 4 s.

**Rejected.** Indexing `reported_from_us`: stored entries lack it, and a claim from 1970 would overlap every scan.
Clipping a long claim: an outage can lie in its last 16 s.

**Test.** tests/history/test_claims.py.

**Cost.** A past state scans 15 s more of the log; not measured. A claim of over 16 s that 0.3.0 stored no longer counts
in new answers.
