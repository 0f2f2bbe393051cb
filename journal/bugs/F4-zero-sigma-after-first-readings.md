# F4: The first versions with readings had sigmas of about 0

**Found by** an independent, model-run test of files and `gridtwin estimate`. On some starts of a cluster without breaker
sensors, every value had a sigma near 0 for a few versions.

**Cause.** Variances are reused until weights or branch modes change. Unsolved buses have no variances by which to measure
that change, and without breaker sensors no mode changed. It lasted until the periodic update, up to 16 attempts.

**Fix.** A change in the set of solved buses requests new variances.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** One more variance update when a bus becomes solved or unsolved. Not measured.
