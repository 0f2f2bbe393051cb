# O8: the report of a re-assigned tap or shunt sensor was carried into the corrected model

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After two exchanged step sensors were corrected, each bank kept the other's report. Two injections were 20 Mvar off at a
sigma of 0.3.

**Cause.** The warm start carried `reported_value` by equipment, whichever sensor had sent it.

**Fix.** As for [O7](O7-removed-step.md), workers adopt no reports. Until the sensor reports again, its setting is estimated or unknown.

**Test.** `test_an_adopted_state_supplies_no_report[reassigned sensor]` in `tests/estimation/test_unusable_settings.py`.

**Cost.** That of O7.
