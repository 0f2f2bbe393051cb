# J33: after a restart, an undecided sample ends its period

**Found.** An independent, model-run test of the gateway fixes. After a congested uplink, an outage, a machine's pause of
20 s and a restart, 1,940 of 1,940 readings were good, 20 s early.

**Cause.** An undecided sample set `period.end`, and the period stayed open only in memory. `adopt_stamps` reopened only
periods without an end.

**Fix.** `clock.json` records that the end is undecided, and a reboot clears that. The earlier process may have sent the batches
from before that sample as good, so they keep its verdict unless the log shows that they are not stored.

**Rejected.** Reopening the period for all of its batches: a flag would void readings that are stored as good.

**Test.** tests/ingest/test_clock_offsets.py, the tests with `undecided_sample`.

**Cost.** Two fields for each period in `clock.json`.
