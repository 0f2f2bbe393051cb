# E14: late readings did not revise the past beyond a budget

**Found.** A review of the documented limits.

**Cause.** About 3,000 buses were estimated again, and a late step that no version had seen ranked last.

**Fix.** Such readings, and those of an outage, are always estimated. The budget applies only to what a later version
shows too.

**Left.** Operations and changes beyond the budget are unknown or wide. A late reading within the noise changes nothing
outside the estimated part, and a moved gateway's replay revises nothing before the move.

**Test.** tests/history/test_late_readings.py, `test_a_brief_step_that_all_readings_confirm_has_a_narrow_sigma` without
a budget.

**Cost.** See [H1](bug-H1-past-state-keeps-false-value.md).
