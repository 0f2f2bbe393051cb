# X5: Joining a live island left false reactive flows

**Found by** an independent, model-run test of the live estimate. After a line had joined an island to the grid, older scans stayed
`observed` at 18.4 ± 0.2 Mvar for 24.6.

**Cause.** The sensitivities omit a part that was just joined. The fallback for its readings skipped those under 0.68 s old
as about to be replaced, and no later search followed.

**Fix.** `estimation/alignment/discounts.py` widens the older readings of such a part by the shared error of every adjacent
operation, whatever their age, and wakes the areas that hold them.

**Wrong guess.** The report suspected that no pattern describes a branch between two live parts. The grid's side was covered.

**Test.** `tests/estimation/test_correct_telemetry.py`.

**Cost.** The island's sigmas are wide until its next scan. Speed: not measured.
