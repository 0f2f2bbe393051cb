# H3: a second trip was not listed

**Found.** An independent, model-run test of history. The main status sensor reported a trip and failed; the backup
reported `closed` and then a second trip, which was missing.

**Cause.** Consecutive changes of a breaker to one position were merged, however far apart they were.

**Fix.** A change repeats another sensor's only if their bounds are at most 1 s apart and no later change has superseded
that one (history/position_changes.py).

**Test.** tests/history/test_breaker_events.py, `test_a_second_trip_that_only_the_backup_sensor_saw_is_listed`, and
random histories with outages of either sensor.

**Cost.** Two sensors whose times of one change differ by over 1 s now list it twice. The time was not measured.
