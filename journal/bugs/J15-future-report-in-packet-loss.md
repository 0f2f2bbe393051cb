# J15: a future report that the link delayed was stored as good

**Found.** An independent, model-run test of the gateways. A report 2 s ahead, with packets dropped for 1.4 s, was good
in 2 of 3 trials, and listed as a trip.

**Cause.** There were two. In its first second such a report was sent unflagged, for the node to judge, and TCP delivered
it when it was no longer ahead. And the sample after it had a round trip of 1.4 s, whose upper bound overruled the
precise sample before it.

**Fix.** A batch that the last sample shows in the future waits up to 1 s for the next, which is requested at once. That
sample excuses the report only if it proves that the monotonic clock has lost more than a drift.

**Rejected.** Flagging at once: after a machine's pause, a device's right timestamps look like the future.

**Test.** tests/ingest/test_clock_evidence.py, the two tests with `future_report`.

**Cost.** One ClockRequest for each flush with a future report.
