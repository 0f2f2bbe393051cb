# X2: The step of a capacitor at a dead bus was invented

**Found by** an independent, model-run test of the live estimate. A capacitor that switched off on a de-energized feeder stayed at
`1, inferred` for as long as the feeder was dead.

**Cause.** The exact zeros of the dead bus marked its gateway as failed, which discarded the correct report. The balance of Q
then seemed to determine the shunt, although no reading depends on it without a voltage.

**Fix.** Zeros of de-energized buses do not discredit a gateway's settings (`measurements/failures.py`). A tap or a shunt
without a usable report is estimated only where readings show a voltage (`explanations/unknown_settings.py`).

**Test.** `tests/estimation/test_correct_telemetry.py`.

**Cost.** None measured.
