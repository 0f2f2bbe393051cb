# E9: errors of all line parameters

**Found by** the generated instances and `python -m benchmarks.outside --faults lines_10_percent`.

**Showed.** Seeds 100 to 111 of that fault had no false value over 1 s and rejected no good sensor, but only 98.6% of their values were within
three sigma, and 93.2% in seed 100. Instance 201621 (-370.7 ± 1.4 MW for -379.3, for 2.4 s after five trips) passes after other fixes.

**Cause.** In the seeds examined, the values outside three sigma were all angles. The variance from the impedances referred to a region's mean angle,
but a published angle refers to the reference bus, whose own error was missing.

**Fix.** The region's mean variance stands for that of the reference (`explanations/model_errors.py`). Each of the 12 seeds now has at least 99.6%
of its values within three sigma, and 64 to 82% within one.

**Failed attempt.** The region's largest variance made the angles' sigmas about twice as wide again.

**Test.** `tests/estimation/test_sigma_coverage.py`.

**Cost.** Angle sigmas are about twice as wide while errors of all lines are assumed.
