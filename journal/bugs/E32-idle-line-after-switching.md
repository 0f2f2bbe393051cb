# E32: correct sensors listed after a resynchronization

**Found by** an independent, model-run test that continued the blackout and restoration of `tests/estimation/test_islands.py` for 24 versions. No value was false.

**Two currents (fixed).** A current grew tenfold within the noise, so it counted as misscaled until confirmed. The other readings agreed with it, but each search then tried its negative,
which fitted too, and left it rejected for good. Voltages and currents have no direction, so a group without a power now skips that test.

**Four breakers ([fixed with X506](X506-idle-line-raises-conflicts.md)).** The reported closings reduce the flow of two unmetered lines from 3.6 to 0.1 MW. Seven seconds later one of those inferred flows counts as ended,
and from the next versions on the four correct statuses are unknown and listed as conflicts, for the remaining 15 s of the run. The estimator at e70ebad4 keeps them observed in this case,
and lists such breakers for one or two versions in others. The likely cause, not bisected, is that angles now confirm an ended flow's breakers only if no line error explains them.
The test is in `tests/estimation/test_islands.py`.

**Also tried, without a finding.** 40 cold starts on four grids, with the flow readings of three branch ends multiplied by -1, 3, 10 or 1,000, had no error over 4.1 sigma, and the same coverage
with and without the start from flow readings. Three regions of 25 buses without analog sensors, blacked out and restored, had as many known energizations, and no wrong one,
in 1 area and in 16 areas on 1 or 4 workers.
