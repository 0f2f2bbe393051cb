# H7: a change during a long outage was in neither of two adjacent ranges

**Found.** An independent, model-run test of history. After an outage of 22 s the whole range listed the change, and
neither of its parts did. A review of the documented limits listed it too (S27, E19).

**Cause.** The previous report was sought only 16 s before `start`.

**Fix.** The search doubles its distance until each sensor with a report in the range has an earlier one. Beyond 128 s
it summarizes only those sensors, so that its progress fits into the cache and a retry continues it. A sensor may never
have reported before, so the search ends after 24 hours and up to 2,000 older segments; a change during a longer outage
is still not listed.

**Test.** tests/history/test_breaker_events.py, `test_a_change_during_an_outage_is_in_the_range_of_its_report`, and
random histories whose ranges are split at random.

**Cost.** A range with a sensor's first report, or its first after an outage, reads the breaker reports back to the
previous one or to the limit, from the archive if need be, and gives retry signals meanwhile. Not measured on a large
grid.
