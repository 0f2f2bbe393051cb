# A rollback across a model change was never recognized

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** Nothing was published, `cluster status` gave no cause, and `metadata restore` refused.

**Cause.** The sequencer compared the head with the log only when it started a term, and no worker had the old head's
model.

**Fix.** It also compares without workers. `cluster status` and `metadata restore` make the comparison themselves.

**Test.** `tests/cluster/test_rollback.py`, `test_an_image_from_before_a_model_change_is_recognized`.

**Cost.** None known.
