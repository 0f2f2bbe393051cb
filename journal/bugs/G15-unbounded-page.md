# G15: a frozen timestamp made one page of readings unbounded

**Found.** An independent, model-run test of the clients. `limit=100` returned 1.5 million rows, and stalled the API
node for 10 s.

**Cause.** `limit` counted identities, and all values of one were on one page.

**Fix.** A page has at most 2,000 rows or `limit`. After a row in conflict, the cursor also has the value's bits. A log
node of 0.3.0 returns the whole identity, and the API node filters it.

**Test.** tests/telemetry/test_scan.py, `test_the_values_of_a_frozen_timestamp_come_in_bounded_pages`.

**Cost.** Each page scans the frozen period again.
