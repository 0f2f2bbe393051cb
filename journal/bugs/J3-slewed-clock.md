# J3: after a slow clock was slewed to the right time, an open breaker stayed closed

**Found.** An independent, model-run test of the clients. [G8](G8-unsynchronized-trip.md) returned: `closed` and
`observed` for all 20 s watched.

**Cause.** The status SLOW lasted until the next Welcome. It suppressed the flagged reading that follows a mistimed
report, while the claims counted again after 30 s.

**Fix.** The client always adds that reading, in a batch of its own, and drops it at transmission by the same
[verdict](J4-J8-Q3-dated-clock-verdicts.md) that drops the claim. When a wrong clock becomes right without a step, the
client opens a gap, repeats the positions and calls `on_gap`.

**Test.** tests/ingest/test_client_claims.py, `test_an_unsynchronized_trip_ends_the_position_after_a_slow_clock_was_slewed`.

**Cost.** One more batch in a flush that has a mistimed report.
