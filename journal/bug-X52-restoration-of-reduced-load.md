# X52: a failed card hides the restoration of a reduced load

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** A feeder with 25 MW opened, its input card failed, and it was reclosed with 11 MW. The live bus stayed `de_energized, observed`.

The fix of X21 caused it; before, the values were unknown. That fix was kept: without it, 45 of 80 ordinary openings rejected correct sensors,
whereas this needs a card that fails during the outage.

**Cause,** by reading. Only a rise of the supply by `MIN_RETURNED_SHARE` of the interrupted flow ends the opening's confirmation.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_events_after_openings.py.
