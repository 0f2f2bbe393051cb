# X52: a failed card hides the restoration of a reduced load

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** A feeder with 25 MW opened, its input card failed, and it was reclosed with 11 MW. The live bus stayed `de_energized, observed`.

The fix of X21 caused it; before, the values were unknown.

**Cause.** Only a rise of the supply by `MIN_RETURNED_SHARE` of the interrupted flow ends the opening's confirmation.

**Fix.** `network/restorations.py` sums the steps of the bus's P balance since the opening, and revokes the confirmation at 3 to 5
sigma of that sum. The gateway's exact zeros and its unconfirmed openings then count as absent. Its other readings stay in use.
A checkpoint stores a step that awaits the other branches' scans as a revocation.

**Test.** `tests/estimation/test_input_cards.py`. One test there demanded an observed opening after unmetered load steps of 5 and -12 MW.
It was wrong: its replacement shows that a hidden restoration gives the same readings within 1 sigma.

**Cost.** With correct telemetry and dead meters that read exactly 0, such a load step makes the dead buses unknown until the breaker
closes. Before, only a rise by half of the interrupted flow did, but that rejected all of the gateway's sensors.

**Limits.** A restoration within the noise stays hidden, and so does one behind a card with [few of its gateway's points](X31-failed-input-card.md).
