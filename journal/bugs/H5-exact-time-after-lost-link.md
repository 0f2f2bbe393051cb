# H5: a change during a lost device link had an exact, wrong time

**Found.** An independent, model-run test of history. A breaker opened at 2.8 s during `COMMUNICATION_LOST`, and both
bounds were 9.8 s.

**Cause.** Flagged reports were dropped, so the gateway's claims went on confirming the old position.

**Fix.** Flagged reports are indexed as an unusable position. After one, `earliest_time` is the last good report. The
time of the flagged report would be a tighter bound, but a gateway notices a lost link late.

**Test.** tests/history/test_breaker_events.py, `test_claims_do_not_confirm_a_position_while_the_device_link_is_lost`.

**Cost.** The index also holds runs of flagged reports; not measured.
