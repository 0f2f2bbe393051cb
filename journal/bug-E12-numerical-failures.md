# E12: numerical failures (partly fixed)

**Found by** `experiments/survey_observability.py`, `survey_sensor_loss.py`, and the generated instance 300034.

**Sigmas far too small.** On case2869pegase in 179 areas with injections only, 5 of 8 seeds had errors of 10 to 27 sigma. A front's
variances are sums in which large multipliers cancel, and the fronts below amplify the rounding error. Each front now adds the typical
size of that error to its variances. The largest error of the 8 seeds is 4.0 sigma, the median sigma stays at 0.8, and 69 to 76% of the
values are within one sigma. A first version added the worst case, and was replaced because it made sigmas larger than needed.

**A flow's direction from the previous estimate.** Once its P sensors were rejected, a flow rested on its current (98% of the
information) and on its reactive loss (2%). Both fit either direction, but the test for losses saw a share of 2%. The shares now
exclude currents. The same mistake confirmed [reversed readings](bug-E5-wrongly-connected-sensors.md).

**Left.**

- case300 in 8 areas with injections and one voltage has 60 values over 6 sigma, up to 13.8, beside 37 that have not converged. One area
  has none. Not diagnosed.
- The same plan withholds over 90% of the determined values of case145, and an inconsistent area still withdraws whole. Not attempted.
- The survey of sensor loss was not repeated.

**Tests.** `tests/estimation/test_numerical_limits.py`; open: `tests/known_bugs/test_field_faults.py`. No small grid reproduced the
hidden share. It was seen and checked only in instance 300034, which the later fix of E5 mends too, so no test fails without that change.

**Cost.** One pass over each front's multipliers when covariances are computed. Not timed.
