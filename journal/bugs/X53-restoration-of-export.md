# X53: a failed card hides a restored export after a failover

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** As in X52, for a feeder that exports, with a worker's restart during the outage.

The fix of X21 caused it; before, the values were unknown.

**Cause.** Without the opening's steps, `_has_supply_returned` uses `switched_flow`, which has no sign.

**Fix.** A step in either direction revokes the confirmation; see [X52](X52-restoration-of-reduced-load.md), also for the cost.
Storing the sign was the first plan, but a feeder can return with the opposite flow.

**Test.** `tests/estimation/test_input_cards.py`.
