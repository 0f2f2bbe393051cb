# A7: with a slow metadata store the list never caught up

**Found.** An independent, model-run test of alarms. With 60 ms of delay each way, alarms were 12 to 20 s late after a
failover.

**Cause.** Each sample advanced by 0.5 s and needed four round trips to the store.

**Fix.** Samples share a commit for up to 0.5 s, and the step is at least 1.5 times the measured time of a sample.

**Test.** tests/alarms/test_service.py: the test of a catch-up's commits.

**Cost.** None measured.
