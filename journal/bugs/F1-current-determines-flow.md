# F1: A current magnitude determined a flow, in the wrong direction

**Found by** an independent, model-run test of files and `gridtwin estimate`. A line with Q readings and a current, but no P
reading, had +49.25 ± 0.43 MW `inferred` for -49.

**Cause.** The first round of a flat start skips the test for a flow that rests on losses, but admitted the current, whose
weight then hid the weakness.

**Fix.** A skipped test is made in the next round, and no current is admitted before it.

**Failed attempts.**

- Holding back the current alone left live versions wrong: the next round reused its variances, and so never made the test.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** A flat start with current sensors can take one more round.
