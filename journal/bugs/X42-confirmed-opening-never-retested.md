# X42: a card that failed during an outage hid the restoration

**Found by** an independent, model-run test of the estimator's fixes, on a cluster.
A coupler opened, the dead busbar's card failed, and the coupler was reclosed. The live buses stayed de-energized.

**Cause.** A regression of the fix of [X21](X21-opening-inside-substation.md): a confirmation lasted until the status reported closed.

**Fix.** It also ends when the supply steps back by over half of the interrupted flow. Then only the bus's balance can confirm the opening.

**Test.** `tests/estimation/test_input_cards.py`.

**Cost.** With correct telemetry, an unmetered load that steps up by that much during the outage gives the same readings. A gateway
whose zeros have no other witness is then distrusted until the breaker closes.

**Limits.** During the outage, the card's false `open` on a dead branch is believed, since no reading depends on it. A card with
too few of its gateway's readings to raise a suspicion still hides the restoration from a bus with an unmetered load, as it did before X21's fix.
