# An estimated shunt outlived the report that replaced it

**Found by** the state check of the replayed instances (seed 310017 of the sample in [X18](X18-combined-changes.md)). One version listed a
capacitor at step 0, `observed`, and its shunt at 5.8 Mvar, `inferred`, so its bus did not balance.

**Cause.** A new report of a tap or a shunt replaces the estimated parameter in the solve at once. The list of parameters followed only with the next search.

**Fix.** `Explainer.remove_findings` removes those parameters in the same attempt.

**Test.** `test_a_new_report_replaces_the_estimated_parameter_at_once` in `tests/estimation/test_correct_telemetry.py`.

**Cost.** None measured.
