# J1: a resend near a slow clock's own time voided acknowledged readings

**Found.** An independent, model-run test of the clients. After a restart with the clock set back, about 500 of 1,248
acknowledged readings were flagged for good when the application reported them again.

**Cause.** Every event time from 1 s before the epoch's start to 1 s after the present counted as stamped by the clock.

**Fix.** No time before the epoch's start counts, in `report`, `submit_encoded` or a backlog source. Nor does a sensor's
ascending run of reports in one flush that starts before the epoch and ends ahead of the clock, which is recorded data.
Such readings go in their own batch, with `IS_OF_OTHER_CLOCK`. A clock that is proven wrong also repeats no position:
G1's script still showed 22 flagged repetitions among the resent readings.

**No fix in the client.** While the clock is slow, the application passes an event time that this clock has just shown.
(a) It read that time from the clock. (b) It resends a reading of a right clock. The calls and the bytes are the same.
Unflagged, (a) is a wrong value, so both are flagged. Only a search of the log for the identity, at ingest, could tell
them apart; that was not tried. The spool's own resends carry their verdict, and are not affected.

**Rejected.** Flagging a copy 1 µs earlier, which spares the good reading but stores one that nobody reported.

**Test.** tests/ingest/test_clock_verdicts.py, the tests with `the_time_of_a_slow_clock`. History (b) is in
tests/known_bugs/test_gateway_clocks.py.

**Cost.** A reading that a slow clock stamped in the second before the client was created is no longer flagged, like all
earlier ones.
