# G9: a correction of under 1 s froze the previous position

**Found.** An independent, model-run test of the clients. A clock was corrected by 0.8 s between a trip and its reclose,
and the client repeated `open` indefinitely.

**Cause.** The reclose had the earlier stamp, and was dropped as history.

**Fix.** The client's own stamps increase strictly within an epoch, and always replace the position. A report with its
own time is compared with the known one allowing for the steps between them, and is repeated once the clock has passed
that one.

**Test.** tests/ingest/test_client_claims.py, `test_a_small_step_back_does_not_reorder_a_trip_and_its_reclose`.

**Cost.** After a step back, stamps stay up to 1 s ahead of the clock until it catches up.
