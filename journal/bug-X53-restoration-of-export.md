# X53: a failed card hides a restored export after a failover

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** As in X52, for a feeder that exports, with a worker's restart during the outage.

The fix of X21 caused it; before, the values were unknown. That fix was kept: without it, 45 of 80 ordinary openings rejected correct sensors,
whereas this needs a card that fails during the outage.

**Cause,** by reading. Without the opening's steps, `_has_supply_returned` uses `switched_flow`, which has no sign.

**Open.** No fix has been tried. The checkpoint needs the signed flow.

**Test.** tests/known_bugs/test_events_after_openings.py.
