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

**Left.** The estimator doubts those positions, live too, for about 3 s.

**Test.** tests/history/test_estimator.py,
`test_a_status_that_the_base_only_doubts_is_not_rejected_without_a_new_reading`.

**Cost.** Not measured.

## The causes in the estimator

The case failed again, live too. In process, 1 of 300 random scan phases showed it.

- **Live.** After two scans, the alignment took the load step for the opening of a line, and advanced that line's old readings to zero.
  The search then refuted the statuses with those readings. Such a line now keeps its closed position among the possible ones until it has
  a reading that was not advanced. None of the 300 rejects a status now. About a quarter still reject a correct analog sensor, for up to 4.5 s.
  Test: `tests/estimation/test_ended_flows.py`.
- **Late readings.** The base had missed a trip and its reclosing, so the bus counted as live throughout, and its zero voltage from
  between them refuted the closing. A first estimate no longer relies on the starting state's energization if that state lacks an opening in the
  same area. Test: `tests/history/test_random_histories.py`.

## Correct analog sensors

**Cause.** A flow that had just been scanned was blamed against older scans. Until one of those is repeated, a fault and a change of the grid give the same readings.

**Fix.** One more solve lets the scans from before the reading's change move by as much as the reading has. If it then fits, it stays
discarded but is not listed (`explanations/newer_readings.py`). Of 60 scan phases, 2 list a correct sensor, where 15 did.
Their versions have 63 false values in all, for 56; other changes of the estimator lay between the two runs.

Those two blamed a whole gateway, which during a change is now listed only if no rival within a cost of 4 spares it. The false values are [below](#false-values).

**Test.** `tests/estimation/test_staggered_scans.py`.

**Cost.** With 10 s scans, a bias of 30 sigma is listed after 2.0 s on average instead of 0.6 s, and after at most 4.9 s instead of 4.2 s (16 scan phases).
In two of them it left the list again for a time. A search does up to four more solves.

## False values

Later changes had removed them from those 60 scan phases. Of 192 more, with other buses and steps, two had a flow 12 MW off for up to 2 s.

**Cause.** The flow into a bus without injection had been scanned after the step, and the flow out of it before. That fits as a load that the model lacks, and the estimate kept the old scans behind it.

**Fix.** If a suspected load lies beside a step of at least half its size, one more solve omits it, and lets the older scans move by as much. If that fits, the sigmas cover it
(`measure_displaced_load_variances`). The flow's sigma grows from 1.4 to 4.1 MW. It takes up to two solves for each suspected load, and none without a step and a slow scan nearby.
