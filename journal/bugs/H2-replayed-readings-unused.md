# H2: replayed readings left past states unknown

**Found.** An independent, model-run test of history. After a replay of a feeder's meters, 19 of 24 past states had
values that were `unknown, contradicted`.

**Cause.** A prompt breaker report marked its bus as heard, so the values were tested against versions that lacked their
readings.

**Fix.** The frames inside the base's cuts show which sensors it lacked.

**Test.** tests/history/test_late_readings.py, `test_replayed_meters_are_used_where_the_breaker_reports_were_prompt`.

**Cost.** See [H1](H1-past-state-keeps-false-value.md).
