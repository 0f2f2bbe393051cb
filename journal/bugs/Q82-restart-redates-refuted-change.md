# Q82: a restart turned a refuted status change into an operation

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** A rolling restart overruled a correct report beside a failed contact.

**Cause.** The log had the sensor's earlier position, so the rebuilt table dated the change at the start of its lookback, after the confirmation.

**Fix.** If a sensor's position is logged, its refuted change is logged too.

**Test.** `test_a_restart_does_not_turn_a_refuted_change_into_an_operation`.

**Cost.** One more record for such a change.

**Rerun.** The original case passed.
