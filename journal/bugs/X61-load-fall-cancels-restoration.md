# X61: a prompt fall of a load cancels a hidden restoration

**Found by** an independent, model-run test of the estimator's fixes. The fix of X56 caused it.

**Symptom.** A card failed in an outage, its feeder reclosed, and 1.5 s later the supplying bus's load fell by as much. The live bus was
shown de-energized.

**Cause.** Any step that cancelled a revocation within about 3 s restored the confirmation.

**Fix.** The cancelling step must be no new change of the load: it may have begun before the revocation and the bus has several metered
flows, or the unscanned meter at its branch's other end saw neither step (`network/restorations.py`).

**Test.** `tests/estimation/test_input_cards.py`.

**Cost.** A brief error of a supply meter without such a second meter leaves the dead buses unknown until the breaker closes.

**Limit.** At a bus with several metered flows, an equal fall within about 1 s, or before the next scans, still cancels.
