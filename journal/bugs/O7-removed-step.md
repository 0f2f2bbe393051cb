# O7: a model change that removed a last reported step crashed the attempt

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A bank's last report was step 3, and the new model had 2 steps. The worker raised `ValueError`, and another bank of the
area was published at step 4 but estimated at step 0, which left an injection 60 sigma off.

**Cause.** A worker copied `reported_value` from the previous state without testing it against the new table. The exception came after
every setting of the area had been marked as applied.

**Fix.** Workers no longer adopt reports. Only frames supply them, and each is tested against the table. That is safe since
[V1](V1-unusable-tap-report.md): an old report determines nothing anyway.

**Test.** `test_an_adopted_state_supplies_no_report[removed step]` in `tests/estimation/test_unusable_settings.py`.

**Cost.** If an area moves while a setting has no usable report, its `reported_value` becomes null, and a what-if assumes the model's position.
