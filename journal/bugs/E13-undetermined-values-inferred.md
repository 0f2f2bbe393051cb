# E13: Undetermined values were `inferred`

**Found by** the generated instances with the seeds 200960, 201211, 201651 and 201693.

**Cause.** In the first three, a feeder line carries under 0.3 MW, is measured at one end, and has undetermined voltages. The flow at
the other end includes a loss that depends on the voltage. That dependence added under 1e-4 of the variance, the limit of the test for a
value whose bus has no voltage. For the measured flows, rounding added under 1e-12.

**Fix.** The limit is 1e-8. The fourth seed, a voltage in an outage, has another cause.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** Such a flow is unknown, although its error was far below its sigma.
