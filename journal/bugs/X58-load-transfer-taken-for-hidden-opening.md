# X58: a load transfer is taken for a hidden opening

**Found by** random scenarios of an independent, model-run test of the estimator's fixes (seed 8043).

**Symptom.** Statuses are scanned every second, and deadbands are wide. A line opens, and its unmetered load moves to an unmetered branch from
another unmetered bus. That closed branch, its flow and the load's bus stay unknown. No value is false.

**Cause.** The flows step 0.6 s before the status is scanned. With the stale topology, `explanations/hidden_openings.py` takes the branch's flow for
invented. `_test_branches` keeps that verdict (`was_invented`) for as long as the flow is too uncertain to refute it, also after the report.

**Attempt.** Without that rule the case passes. It was kept, because it stops a real hidden opening from becoming `closed, observed`.

**Fix.** Only verdicts from between the two status scans are retested. The evidence now has the time of the earlier one.

**Test.** `tests/estimation/test_hidden_openings.py`.
