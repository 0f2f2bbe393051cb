# E12: numerical failures (partly fixed)

**Found by** `experiments/survey_observability.py`, `survey_sensor_loss.py`, and the generated instance 300034.

**Sigmas far too small.** On case2869pegase in 179 areas with injections only, 5 of 8 seeds had errors of 10 to 27 sigma. A front's
variances are sums in which large multipliers cancel, and the fronts below amplify the rounding error. Each front now adds the typical
size of that error to its variances. The largest error of the 8 seeds is 4.0 sigma, the median sigma stays at 0.8, and 69 to 76% of the
values are within one sigma. A first version added the worst case, and was replaced because it made sigmas larger than needed.

**A flow's direction from the previous estimate.** Once its P sensors were rejected, a flow rested on its current (98% of the
information) and on its reactive loss (2%). Both fit either direction, but the test for losses saw a share of 2%. The shares now
exclude currents. The same mistake confirmed [reversed readings](E5-wrongly-connected-sensors.md).

**The low-voltage solution.** case300 in 8 areas with injections and one voltage had errors of 12 to 17 sigma for 6 of 16 seeds. The
flat start converged to the second solution of one load, 0.65 per unit for 0.94, which fits every reading. Its buses were withheld, but
its losses falsified values in other areas. There, more load raises the voltage, so the two have a covariance of the opposite sign.
`solver/roots.py` tests that sign at an area's lowest unmeasured voltage below 0.9 per unit. The solve continues from no-load voltages,
and relaxes the bus's branches if it returns. No seed now has an error over 6 sigma. Of 236 estimates of the survey (up to 320 buses,
the plans with one voltage), only that of case300 changed.

Failed attempts: holding the magnitudes for the first round, or clipping them for four, still reached that solution. Holding them for two
avoided it in 24 cases, but detects nothing. Raising only the magnitudes, and not the angles, returned to it.

**A false first version.** A live start ends after five rounds. Only the buses near a large linearization error were withheld, but without flow
readings an error at the boundary moves the whole area. Such an area is now unknown until its steps are small (`Area.create_state`). With one voltage
and 8 areas, the first version is then nearly empty, where it had 22 to 59% of the values. Withholding at any error over the tolerance of 0.2 sigma was
tried first: with a voltage at every bus, it cut correct first versions from 97% of the values to between 11 and 49%.

**A sigma of almost 0.** An undetermined row has a variance of 0 and a large `excess`. When its reading returned, that excess was to trigger new
variances, but screening had overwritten it. The reading was published with the old variance, 68 sigma from truth. This could happen under any
sensor plan. `solver/variances.py` now keeps the excess of those rows.

**Left.**

- In that plan, about a third of the estimates of case300, two of those six among them, and most live runs withhold 74% of the values:
  nearly all branches get relaxed. In seed 1 the solve converges, two branches that rest on their losses are relaxed, and the next two rounds relax 390 and then 410 of 411.
  The reference's voltage sigmas reach 0.06 per unit there. A fix would bound the two branches' losses instead of freeing them.
- In 2 of 60 live runs of 24 versions, one version has an error over 6 sigma: 6.1 in a converged area beside an unconverged one, and 8.1 after
  a relaxation. Before the last two fixes, 17 runs had one, of up to 47 sigma.
- The same plan withholds over 90% of the determined values of case145, and an inconsistent area still withdraws whole. Not attempted.
- The survey of sensor loss was not repeated.

**Tests.** `tests/estimation/test_numerical_limits.py`; open: `tests/known_bugs/test_field_faults.py`. No small grid reproduced the
hidden share. It was seen and checked only in instance 300034, which the later fix of E5 mends too, so no test fails without that change.

**Cost.** One pass over each front's multipliers when covariances are computed. One product with them in an area with an
unmeasured voltage below 0.9 per unit. Not timed.
