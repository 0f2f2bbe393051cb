# A tie's flow was published with a sigma of 0

**Found by** the replayed instances with correct telemetry (seed 310031 of the sample in [X18](X18-combined-changes.md)). In a new
island, the far end of a tie showed -31.4 ± 0 MW `observed` for 5.1, for 1.04 s.

**Cause.** Where only a discounted reading and the regularization bound a flow, most of its variance is in the row's `excess`. An area
added that to its own values, but not to the flows that it sends to its neighbours.

**Fix.** Both use `get_observed_excess` in `estimation/measurements/readings.py`.

**Test.** `tests/estimation/test_tie_variances.py`.

**Cost.** None measured.
