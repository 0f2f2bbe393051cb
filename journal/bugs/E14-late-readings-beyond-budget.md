# E14: late readings did not revise the past beyond a budget

**Found.** A review of the documented limits.

**Cause.** About 3,000 buses were estimated again, and a late step that no version had seen ranked last.

**Fix.** Such readings, and those of an outage, are always estimated. The budget applies only to what a later version
shows too.

**Left.** Operations and changes beyond the budget are unknown or wide. A late reading within the noise changes nothing
outside the estimated part, and a moved gateway's replay revises nothing before the move.

**Test.** tests/history/test_late_readings.py, `test_a_brief_step_that_all_readings_confirm_has_a_narrow_sigma` without
a budget.

**Cost.** See [H1](H1-past-state-keeps-false-value.md).

## Flows outside the estimated part (open)

A trip or a load step moves far flows by less than one reading shows, but by more than their sigmas. On a synthetic grid of 3,800 buses, each of eight
such events left 2 to 184 flows over 6 sigma off, by up to 3.5 MW.

**Attempt: estimate the whole grid after any operation, or any new reading over 6 sigma from the base.**

| Case | Excerpt | Whole grid |
|---|---|---|
| Those eight events: flows over 6 sigma off | 637 | 0 |
| `storm` at 2 million readings per second, three states: RMS error in MW | 0.11 to 0.22 | 0.10 |
| The same: CPU seconds, on a busy machine | 0.6 to 1.1 | 6.6 to 8.8 |
| `field_activsg10k`, four states: values over 6 sigma off | 57 | 57 |
| The same: CPU seconds | 1.3 to 4.0 | 21 to 26 |

It was not adopted. In a profiled state of `field_activsg10k`, no area's search ended within even a larger budget, so the whole estimate revised
nothing, whereas the excerpt's search ended. Of its 32 s, 22 s tested taps. Left to try: grow the excerpt until its edge agrees with the base, and keep
the smaller result if the larger one fails.

**Test.** tests/known_bugs/test_strict_checks.py, `test_past_flows_after_a_trip_are_within_six_sigma`, expected to fail.

**Since 0.5.0,** see the [final checks](../final-checks.md). Their tests replace the expected failures that are named here, except those of E1 and of coverage.
