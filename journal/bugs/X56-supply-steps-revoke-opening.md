# X56: unrelated steps revoke a confirmed opening

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** After generators had stopped, 19 correct sensors stayed rejected. The fix of X42 caused it; before that of X21, the case failed too.

**Cause.** `_has_supply_returned` tests each step separately.

**Fix.** The steps are summed, and a revocation ends if the next readings cancel it (`network/restorations.py`).

**Failed attempts.** The first sum lost the steps of a meter whose reading was briefly withheld, and counted twice an event that one
scan had merged with the opening. Random scenarios showed both.

**Test.** `tests/estimation/test_input_cards.py`.

**Open** (`tests/known_bugs/test_events_after_openings.py`). A later step cancels nothing, because a falling load would then hide a restoration. So a supply meter's error of more than
about 3 s, or two scans, leaves the dead buses unknown.
One random scenario with staggered 2 s scans, in which a generator stops 1 s after the opening, is newly unknown too.
