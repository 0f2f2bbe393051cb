# S27: past states lost breaker reports that were over 16 s old (partly fixed)

**Found.** A review of the documented limits. For breaker events, see [H7](H7-change-in-long-outage.md).

**Cause.** A scan reads 16 s of entries, so a status that its gateway did not repeat had no evidence.

**Fix.** Such a report is taken from the base, if that has observed it and its evidence is at most 5 s old at T.

**Left.** Analog readings and settings that are not repeated, times without such a base, and restarted replicas. All
need a gateway that breaks the protocol's rule to repeat.

**Test.** tests/history/test_late_readings.py,
`test_a_status_that_is_not_repeated_stays_observed_while_its_gateway_reports`.

**Cost.** Not measured.
