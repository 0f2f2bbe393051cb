# J6: a crew report outlasted a newer operation that was fresh in no version

**Found by** an independent, model-run test of the clients. With an uplink delay of 6 s, or versions stopped for 8 s, a
closed breaker stayed `open` by a crew report, beside a newer stored `closed`. The fix of
[V9](V9-contradicted-crew-report-returned.md) was incomplete.

**Cause.** Only a fresh status made the conflict from which the worker logs its mark.

**Fix.** The table compares each report with the breaker's newest good status readings, of any age, and reports the same
conflict until the mark is logged. The newest reading alone would not do: a flagged repetition of an old position must not end
the report that corrects it, and a flagged reading after the operation must not hide it. Chatter, identity conflicts, suppressed
sensors and sensors that disagree with each other contradict nothing, as when they are fresh. The mark is dated at the reading's expiry, so
past states have it too.

**Test.** `tests/telemetry/test_evidence.py`, and `test_an_operation_that_arrives_late_overrules_an_earlier_report`.

**Cost.** A report that only the flows had upheld against a good status is now marked once the flows are gone, so the breaker
is unknown in that outage. Suppressing the sensor beforehand prevents it.

## After a restart

A rebuilt table had only 16 s of readings. If every replica restarted later than that, with no version in between, the report applied again.
A catch-up with compacted segments omits old readings in the same way.

**Fix.** A frame request names the previous cut, so the replica knows what no version has evaluated: the entries outside that cut, and
its last 16 s. For breakers with an older report it reads those first. A version waits up to 150 ms for the mark of an expired reading,
so that a power loss does not separate the two.

**Rejected.** Reading everything since the report, which can be 7 days of the log at each restart. Serving frames without the report
during the scan: their cut would tell the other replicas that the readings had been evaluated.

**Test.** `tests/telemetry/test_status_backfill.py`, and `test_an_operation_before_a_long_restart_overrules_an_earlier_report`.

**Cost.** After a restart of every replica, a worker's areas on that shard have no frames during the scan, if one has a crew report. The scan
grows with the readings that were stored while versions had stopped. Not measured at full size.
