# G13: a paused gateway claimed its pause

**Found.** An independent, model-run test of the clients. After a SIGSTOP of 20 s, a past state had -20.4 MW `observed`
for -40.8 MW, and a breaker event's bounds missed the opening.

**Cause.** The overdue flush ran before the application, repeated the old positions and claimed all time since the last
flush.

**Fix.** A flush that is over 2 s late claims only the time before the pause, and opens a gap. Repetitions wait for 3 s,
in which the application reports changes or calls `report_gap`. A forward step gets the same treatment, since a
suspended virtual machine looks like one.

**Rejected.** Dropping the positions: an application that follows the 0.3.0 documents and has missed nothing never
reports them again, as in G17.

**Test.** tests/ingest/test_client_claims.py, `test_a_pause_is_a_gap_and_what_was_reported_before_it_is_claimed`;
tests/ingest/test_sample_gateway.py.

**Cost.** As for [G3](G3-clock-step-closes-gap.md). A pause of under 2 s plus the flush interval is still claimed.
An application that blocks the event loop for longer gets a gap each time.
