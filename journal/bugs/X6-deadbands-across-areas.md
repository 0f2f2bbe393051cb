# X6: The shared deadband error averaged out across areas

**Found by** an independent, model-run test of the live estimate. With a path's meters in 4 areas, a step of 11 MW within their deadbands of
12 MW gave 601.8 ± 1.3 MW for 612.5.

**Cause.** The fix of V12 moved only the area's own readings by their deadbands, and those are a quarter of the estimate.

**Fix.** `estimation/publication/deadbands.py` also finds the share of each power that the area's own readings do not
reproduce. That share lags by the mean deadband of the neighbouring areas' flow sensors. The case gives 601.8 ± 3.1 MW.

**Test.** `tests/estimation/test_correct_telemetry.py`.

**Cost.** One more solve in each attempt of an area whose neighbours have deadbands; not measured. The mean covers less of a
path whose deadbands are much larger than those of the other branches in the neighbouring areas.
