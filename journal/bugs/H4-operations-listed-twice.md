# H4: two status sensors listed each operation twice

**Found.** An independent, model-run test of history. With `intermediate` reports and 50 ms between the sensors' clocks,
3 operations were listed as 6, and as chatter.

**Cause.** Only adjacent equal changes were merged.

**Fix.** Each sensor repeats the listed changes in their order, each at most once. The pairing starts at a time before
the range that no pair spans, so it does not depend on the range. Pairing nearest neighbours was rejected on paper: it
fails if the skew exceeds half of the time between two trips.

**Test.** tests/history/test_breaker_events.py, `test_an_operation_that_two_sensors_report_is_listed_once`.

**Cost.** The pairing is a Python loop over the changes of breakers with several sensors; not measured. In uninterrupted
chatter it starts 1,000 changes before the range.
