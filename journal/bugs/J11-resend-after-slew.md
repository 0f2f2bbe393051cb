# J11: a resend after a slewed clock voided acknowledged readings

**Found.** An independent, model-run test of the gateways. A clock started 1.3 s slow and was slewed right. When the
application reported its readings again, 46 of 104 good ones were flagged for good.

**Cause.** A batch of late reports spans up to 16.7 s, and got the verdict of its base time.

**Fix.** Each reading that is over 1 s old when reported is judged by the samples around its own event time, in `report`,
`submit_encoded`, a backlog source and the spool. Two more ways to void a reading are closed. A period remembers the event
times that were acknowledged as good, so a pause later in it does not flag their resend. And two periods are merged only if
the result has their status.

**Rejected.** Splitting the batch at periods: `submit_encoded` would call its callbacks twice for one token.

**Test.** tests/ingest/test_clock_evidence.py, the tests with `after_a_slew` and `reported_again_after_a_pause`.

**Cost.** A copy and a sort of each batch with late readings. One that mixes verdicts, or overlaps acknowledged time, is
spooled with its flags; see [J24](J24-late-reading-makes-batch-final.md).
