# X54: an absent supply meter let a failed card hide a restoration

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** As in X52, at full load, while the near meter of a supplying line was silent. The fix of X21 caused it.

**Cause,** by reading. The far end's meter was used only if the near end had no sensor.

**Fix.** It is used whenever the near end has no reading. The cost was not measured.

**Test.** tests/estimation/test_input_cards.py.
