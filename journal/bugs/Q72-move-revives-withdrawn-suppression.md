# Q72: after a move, a delayed request revived a withdrawn suppression

**Found by** an independent, model-run test of the core.

**Symptom.** A paused API node resumed, and the sensor was suppressed again.

**Cause.** The metadata key that orders a sensor's writes changed with the move.

**Fix.** It is named after the sensor's first key.

**Test.** `test_a_repeated_request_after_a_move_revives_no_suppression`.

**Cost.** None.

**Rerun.** In the original case, no suppression returned, and the repeated request was refused.
