# Q65: the late end of chatter settles a dispute

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** After a move, the last reading of a burst of chatter arrived late, and a disputed report applied again. Before the fix of Q32, it was overruled.

**Cause.** `is_unusable` holds only for the logged time, and the new table lacks the burst.

**Fix.** A logged status has the starts of the sensor's last 7 runs of one position, and the test for chatter uses them with the table's readings.

**Rejected.** Extending `is_unusable` by 5 s: it misses a burst that only the late readings make chatter, which failed too.

**Test.** tests/telemetry/test_late_evidence.py.

**Cost.** Up to 170 bytes in each logged status.
