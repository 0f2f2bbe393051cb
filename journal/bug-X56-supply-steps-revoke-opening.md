# X56: unrelated steps revoke a confirmed opening

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** After generators had stopped, 19 correct sensors stayed rejected. The fix of X42 caused it; before that of X21, the case failed too.

**Cause,** by reading. `_has_supply_returned` tests each step separately.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_events_after_openings.py.
