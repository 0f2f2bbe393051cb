# X62: a load step gets a dead gateway's correct sensors rejected

**Found by** an independent, model-run test of the estimator's fixes. The fix of X52 caused it.

**Symptom.** A spur opened at its own end, which had its only meter. After the supplying bus's load fell by 8 MW, five correct sensors were rejected.

**Cause.** After the revocation, `_resembles_failed_inputs` excluded a gateway whose readings are all 0, so the search distrusted it.

**Fix.** Its zeros count as absent too. The dead bus is unknown, which is the cost of [X52](X52-restoration-of-reduced-load.md).

**Test.** `tests/estimation/test_input_cards.py`.
