# J6: a crew report outlasted a newer operation that was fresh in no version

**Found by** an independent, model-run test of the clients. With an uplink delay of 6 s, or versions stopped for 8 s, a
closed breaker stayed `open` by a crew report, beside a newer stored `closed`. The fix of
[V9](bug-V9-contradicted-crew-report-returned.md) was incomplete.

**Cause.** Only a fresh status made the conflict from which the worker logs its mark.

**Fix.** The table compares each report with the breaker's newest good status readings, of any age, and reports the same
conflict until the mark is logged. The newest reading alone would not do: a flagged repetition of an old position must not end
the report that corrects it, and a flagged reading after the operation must not hide it. Chatter, identity conflicts, suppressed
sensors and sensors that disagree with each other contradict nothing, as when they are fresh. The mark is dated at the reading's expiry, so
past states have it too.

**Test.** `tests/telemetry/test_evidence.py`, and `test_an_operation_that_arrives_late_overrules_an_earlier_report`.

**Cost.** A report that only the flows had upheld against a good status is now marked once the flows are gone, so the breaker
is unknown in that outage. Suppressing the sensor beforehand prevents it.

**Remains, by reading.** A log node that restarts reads only 16 s of readings. If every replica restarts over 16 s after the
operation, with no version in between, and the sensor stays silent, the report applies.
