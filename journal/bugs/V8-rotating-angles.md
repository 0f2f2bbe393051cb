# V8: Angle sensors 3 mHz off the nominal frequency caused false flows

**Found by** an independent, model-run test of the live estimate. Up to 154 of 167 versions had a false value, such as -62.5
± 3.3 MW for -12.

**Cause.** In the slack's island, the measured rate counted only above 3.2 mHz and with three sensors, so that a load step
would not pass as a rotation.

**Fix.** Each sensor's rate is the median of its last three, which a step does not move. It counts at any size and with any
number of sensors. Until it is known, a reading's variance covers an offset of 50 mHz over its age.

**Failed attempts.**

- That variance widened the angles' sigmas by half after a failover. The checkpoint now carries the rate.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** Older angle readings count for little in the first seconds after a cold start, and in `gridtwin estimate`.
