# H13: a conflicting reading was listed as a trip

**Found.** An independent, model-run test of history. One identity had `open`, and `closed` with the flag
`questionable`. A trip and a reclose were listed.

**Cause.** Flagged readings were dropped before conflicts were sought.

**Fix.** An identity is unusable if any copy is flagged or differs, as in the latest-value table.

**Test.** tests/history/test_breaker_events.py, `test_a_conflict_with_a_flagged_report_is_no_event`.

**Cost.** Not measured.
