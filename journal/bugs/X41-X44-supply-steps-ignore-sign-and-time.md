# X41, X44: unrelated steps of the supply decided whether an opening was real

**Found by** an independent, model-run test of the estimator's fixes, on a cluster.

- X41: an unmetered load rose 3 s before an input card read zeros and `open`. Live buses stayed `de_energized, observed`.
- X44: with correct telemetry, a feeder tripped 2 s after its closing. 30 correct sensors stayed rejected.

**Cause.** Both were regressions of the fixes of [X21](X21-opening-inside-substation.md) and [X31](X31-failed-input-card.md).
`network/supply_steps.py` compared magnitudes, and summed every step of the 5 s before the report.

**Fix.** The comparison is signed. The window starts at the last nonzero reading of a flow or a voltage that the opening has ended.

**Failed attempt.** The narrow window alone missed a card that failed within the same 10 s scan as a closing. If the supply rises
and no flow has ended in that window, the 5 s window may still contradict the report, but never confirms it.

**Test.** `tests/estimation/test_input_cards.py`.

**Cost.** An unmetered branch's flow has no recorded sign, so steps confirm its opening only at the bus that supplied it.

**Limits.** An unmetered load that steps at the very moment of the card's failure still hides it: a fall by the branch's flow
confirms the report, and another large step leaves it untested.

**Random scenarios.** Of 140 that target X41 to X44, 21 had a lasting false value before these fixes and 10 after, and none became
worse. 119 general ones with correct telemetry gave the same results before and after.
