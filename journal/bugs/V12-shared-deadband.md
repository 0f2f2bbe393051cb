# V12: Deadband errors were averaged as if independent

**Found by** an independent, model-run test of the live estimate. 24 meters of one path, all within their deadband of 12 MW,
gave 603.6 ± 1.4 MW for 613.6.

**Cause.** Each sensor's deadband was a part of its independent sigma.

**Fix.** `estimation/publication/deadbands.py` computes the effect of all on-change readings lagging by their deadbands at
once. Four published sigmas cover it. The weights are unchanged.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** One more solve in each attempt of an area with deadbands; not measured. The effect counts only the area's own
sensors; see [X6](X6-deadbands-across-areas.md).
