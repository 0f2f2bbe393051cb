# J24: one late reading kept its batch good after a pause

**Found.** An independent, model-run test of the gateway fixes.
Of 2,520 readings that were 20 s early, 882 were stored as good.

**Cause.** `create_record` spooled such a batch with a final verdict, because only the process that created a batch could
judge its readings one by one. For the same reason, a restart gave all other late readings their batch's verdict.

**Fix.** The record keeps its period, and every process judges each late reading of that period by its own time. Readings
of earlier periods, which have ended, keep their spooled verdict. A late batch without a claim now has the period of its
newest reading rather than its oldest.

A review of the same code found that `close` spooled nothing if its last flush raised an exception. It now spools first.

**Rejected.** One record for each verdict: the claim would no longer be stored together with its readings.

**Test.** tests/ingest/test_clock_offsets.py: `test_a_late_reading_does_not_make_its_batch_good_after_a_pause`,
`test_a_restart_changes_no_verdict_of_late_readings` and `test_close_spools_the_unacknowledged_batches_if_its_flush_fails`.

**Cost.** One flag bit in a record and one field in `clock.json`. A recovered batch with late readings is copied and sorted.
