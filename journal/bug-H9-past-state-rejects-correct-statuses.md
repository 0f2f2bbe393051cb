# H9: past states rejected correct statuses after a load step

**Found.** An independent, model-run test of history. With 10 s scans, 26 of 100 past states rejected two statuses that
the live versions did not.

**Cause.** The estimate blamed the statuses for old scans. The base had the same positions as unknown, without a
rejection, so the merge saw no difference and took the estimate's rejections.

**Fix.** A conflict that only the estimate has is a difference and a loss. The base prevails there unless it lacked a
reading.

**Failed attempts.** The first guess was that one earlier frame could not date the step. Earlier frames over the whole
scan period are read now, but 15 and 21 of 100 states still failed. A search of scan phases on the tests' ring did not
show the fault, so the test supplies the estimate.

**Left.** The estimator doubts those positions, live too, for about 3 s. Where the readings were also late, it can still
reject them: 1 of 1,440 states in random histories.

**Test.** tests/history/test_estimator.py,
`test_a_status_that_the_base_only_doubts_is_not_rejected_without_a_new_reading`.

**Cost.** Not measured.
