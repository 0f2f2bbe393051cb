# Z93: minimum output hides a warning

**Found by** an independent, model-run test of the what-if fixes.

**Symptom.** As Z86, with a minimum output above 0. The same, without a warning.

**Cause.** `is_generating` takes the minimum output as proof that the unit runs.

**Open.** It has no fix and no test.
