# X25: closing the only breaker of a tie did nothing in a what-if, without a word

**Found.** An independent, model-run test of the estimator. A MATPOWER line had status 0 and one breaker sensor.
`close_breaker` restored 0 MW instead of 25, with no assumption or range.

**Cause.** Status 0 opens both ends, and an end without a sensor has the model's status. The what-if took that end as
known, although such a model does not say which end is open.

**Fix.** If the breaker of such a branch is closed, in the version or by an action, the other end is listed in
`assumed_branch_ends`. A variant closes it, so `outcome_range` has both outcomes.

**Rejected.** Letting the one sensor decide. The sensor format specifies the model's status, and a line that is isolated
for maintenance, with its breaker closed, has the same files and status reports. The model can state the other case, by
having the tie in service.

**Test.** tests/whatif/test_published_grid.py,
`test_end_that_only_the_model_keeps_open_behind_a_closed_breaker_is_an_assumption`.

**Cost.** A what-if near an isolated line whose breaker is closed has a range.
