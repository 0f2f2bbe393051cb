# X66: an opening among wide deadbands stays unconfirmed (open)

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** With deadbands of 6 sigma and dead meters that read exactly 0, a feeder with 25 MW opens inside a substation. Twelve correct sensors
stay rejected, and no `loss_of_supply` alarm is raised, as in X21. No value is false.

**Cause.** `_test_supply_steps` sums only recorded steps, whose threshold grows with the deadband. In the test, two supplying flows change by 18.8 and
9.4 MW for an interrupted 27.5. Only the first is recorded, which misses `STEP_TOLERANCE`.

**Not fixed.** A wider tolerance would let more load steps confirm a failed card. A fix needs the flows' values from before the opening, and was not attempted.

**Test.** `tests/known_bugs/test_events_after_openings.py`.
