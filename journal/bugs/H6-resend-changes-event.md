# H6: an identical resend changed a breaker event

**Found.** An independent, model-run test of history. Resending an acknowledged `closed` moved `earliest_time` back in 6
of 6 events.

**Cause.** The last confirmation came from the run that started last, which can be nested in a longer one.

**Fix.** It comes from the run that ends last.

**Test.** tests/history/test_breaker_events.py, `test_a_resent_report_changes_no_event`. The reference in
tests/history/test_scans.py had not compared `earliest_time`, and now does.

**Cost.** One more sort; not measured.
