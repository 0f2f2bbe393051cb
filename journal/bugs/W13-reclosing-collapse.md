# W13: reclosing a feeder predicted a collapse

**Found by** independent, model-run tests of the console and of what-ifs. In the CIGRE medium-voltage network, all eight reclosures lost
about 4 MW.

**Cause.** A restored bus started at the model's angle, or at 45 degrees through `nan_to_num` of a complex NaN, beside neighbours behind a
phase shift. Newton's method diverged, which counts as a collapse.

**Fix.** whatif/starts.py gives a bus without a voltage its neighbour's, through the ratios and shifts of the branches between them. After a
closing, it also rotates joined islands so that they match.

**Rejected or failed.** The test first lost 24 MW after the fix. That is right: one transformer of that network is at 101% in its normal
state, and trips.

**Test.** `test_reclosing_a_feeder_behind_phase_shifts_restores_its_load` in tests/whatif/test_published_grid.py.

**Cost.** Not measured; only jobs that close a breaker do more.
