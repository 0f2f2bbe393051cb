# J14: a restart in an outage made the backlog of a paused machine good

**Found.** An independent, model-run test of the gateways. 1,120 of 1,120 readings were good, 20 s early.

**Cause.** The spool held a verdict, extrapolated from the last sample, and the next process took it as final.

**Fix.** The spool holds the evidence. Each record names its period and its monotonic time, and `clock.json` has the
periods' samples. The next process of the boot ends an open period with its first sample, and writes that before it sends
a record. So every process computes the same verdict.

**Rejected.** Judging unsent records by the next process's sample alone. The spool does not record acknowledgements, so a
pause between two replays would void stored readings, and a drift would flag the whole backlog, as in J4.

**Test.** tests/ingest/test_clock_evidence.py, `test_a_pause_in_an_outage_flags_what_no_node_has_stored` and
`test_a_spooled_reading_that_was_acknowledged_stays_good_after_a_pause`.

**Cost.** 12 header bytes of a record that were 0. While the spool has records, `clock.json` is synced once for each new
period, and at most once for each sample. Without the file, the recorded verdicts apply.
