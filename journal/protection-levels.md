# Protection levels

## Problem

Most false values that the [search](competing-explanations.md) left had one form. Near a disturbance, the chosen explanation had used
up the redundancy, so a second fault left no residual, and a value was published with a sigma that assumed it away: 0 ± 0 MW for a
missing load of 10 MW, or -147 ± 5 Mvar for -112 behind a wrong reactance. Taps and shunts each had a rule for this. Loads and impedances had none,
because a rule for loads had broken P11.

## Decision

This is Baarda's external reliability. A row with weight w, redundancy r and residual e bounds its own error by |e| / r + 3 / sqrt(w r).
The range of the hypothesis bounds it too. All rows near a disturbance get a quarter of the smaller bound as an added sigma, and one more
solve gives the increase of every variance. That increase only widens the published sigmas. Values and equations stay, so P11 cannot break.

| Hidden fault | Range |
|---|---|
| Tap | 5% |
| Shunt | Its size |
| Impedance | 30%; the best checked of its four rows bounds it |
| Load at a zero injection | The largest departure from its schedule of an unmetered bus within two branches |
| Sensor | Its latest step |
| Line that the model lacks | A refuted injection within three branches, if the schedules support a line |

One column of the covariance for each hypothesis would give the maximum over single faults instead of the sum. It was not built: 20 to 100
columns cost ten solves, and only rows with little redundancy contribute, so the sum is near the maximum.

## Measurements

The instances are those of `benchmarks.replay.instances`, restricted to two faults of settings, parameters and sensors, mostly at 5 sensors
per bus. They also use case_ieee30, case24_ieee_rts and, in the first table, case145. Differences of two are within chance.

| 130 instances | False value over 1 s | Error in a past state | Coverage under 0.95 | Mean coverage |
|---|---|---|---|---|
| The rules for taps and shunts | 17 | 15 | 26 | 0.950 |
| Protection levels; a hidden load is the 90% quantile of the measured ones | 9 | 6 | 33 | 0.932 |

| 24 of them, which that changed | False value | Past state | Mean coverage |
|---|---|---|---|
| The rules | 11 | 10 | 0.958 |
| Everything | 4 | 3 | 0.911 |
| Without sensors | 5 | 4 | 0.913 |
| Without loads | 6 | 6 | 0.921 |
| Without impedances | 5 | 7 | 0.914 |

The final form, on 260 instances that had not been run before, with everything else equal:

| | False value over 1 s | Error in a past state | Coverage under 0.95 | Mean coverage | Within 3 sigma | CPU-seconds each |
|---|---|---|---|---|---|---|
| Without protection levels | 18 | 10 | 20 | 0.993 | 99.4% | 1.92 |
| With them | 3 | 2 | 23 | 0.991 | 99.6% | 2.00 |

## What failed

- **A hidden load of the typical size.** In case39 that is 500 MW, and one instance without any load fault went from a coverage of 0.996 to 0.903.
  A load that nothing checks must be attributed to an unmetered bus, which then departs from its schedule. With that as the range, the
  coverage was 0.996 again and the same faults stayed covered. A wrong schedule can only change a sigma.
- **A fifth of the bound.** The loosened row's residual takes a part of the variance back, so errors at the bound were 5.8 sigma before noise.
- **Six branches around a disturbance instead of four,** and a lower threshold for a disturbance by parameters: no failure fewer in 300 instances.
- **Adding the variance** widened most angles of a region by a little. A sigma now grows only if it does not cover the hidden error already.
- **Refreshing a conclusion for its protection alone** kept a change's discounts for 0.9 s instead of 0.4 s. Protection after a mere step stays
  until the next search instead.
- **A higher cost for a gateway's unexplained failure** (44, and 5.5 for each unit of redundancy) was meant to save the coverage that such
  rivals cost. Of 300 instances two gained 27 points and two lost 5. The rivals that remained had a lower cost, for a missed step.

## Related changes

- **Stepped readings are tried together.** Two swapped Q sensors at one bus keep its balance, so each confirms the other, and they passed as two
  wrong impedances for 8 s. No single move reaches that explanation. A challenge now also solves the up to four stepped readings beside it.
- **A trip that nothing measures.** With stuck statuses between two unmetered buses, the angles across the open line gave it 2,300 MW, without any
  residual. Its ends' injections were then that far from their schedules, which now frees the branch. That fixed the two instances from which it was
  derived, and 1 of 7 wrong breakers among 150 new instances rich in stuck statuses. The doubt ends 13 s after the last step nearby.
  Also doubting, near a fault, every such branch whose flow is too uncertain to confirm its breakers took those 150 from 6 wrong breakers to 3, and
  from 10 to 13 instances under a coverage of 0.95. It costs 18% more CPU; including the branches with a precise flow of 0 cost 33% and fixed no more of them.
- **A swap is one fault.** Two readings of a gateway that each step to the other's value cost 26 together. At 50 they had lost to one impedance or
  to the gateway's failure. Of 86 instances with a swap and a second fault at 5 sensors per bus, those under a coverage of 0.95 went from 21 to 15, and
  the rejected good sensors from 0.63 to 0.33%. Among 160 unrestricted instances, only two with a swap changed.
- **A reversed or tenfold reading is never used.** It had been used where its redundancy was over 0.1, but older readings that an event had
  advanced counted as checks.
- **A step of a voltage, or of Q more than P,** makes the taps and shunts within two branches suspects without any conflict. At first
  every reclosure did too, so steps that an operation or a larger step of P explains are left out.
- **A missing line** looked like one bad meter if nothing checked its other end. It now counts as plausible if an unmetered bus departs from its
  schedule by the opposite power, or if the refuted reading agrees with its own schedule. Of 30 cases of `python -m benchmarks.outside --faults
  missing_line --first-seed 20`, from which this was derived, 4 had a false value before and none after; coverage went from 0.970 to 0.968.

## What remains

A fault that leaves no residual, with no disturbance near it, is covered by nothing: a wrong reactance in a loop whose flows are unmeasured, or a
critical sensor whose error is not recognizable from its step. Covering those would widen sigmas on clean data.

The rival of wrong connections and the memory of parameters whose evidence is in doubt remain separate mechanisms. They need equations removed, not sigmas widened.
