# F3: the MATPOWER export had a line out of service that carried 40 MW

**Found by** an independent, model-run test of model files and exports. A normally open line with a sensor at one end, or none, was closed.

**Cause.** An end without a sensor was exported with the model's status, although the estimator had refuted it.

**Fix.** The export uses the statuses of [W1](W1-status-without-sensor.md), and labels such an end `inferred` or `unknown`.

**Test.** `test_end_without_a_sensor_has_the_estimated_status` in tests/model/test_exported_topology.py solves the export with pandapower.

**Cost.** The export of an earlier version changes where it was wrong.
