# Sigmas when readings have different ages

## Problem

With simultaneous readings, WLS sigmas are exact. On the normal day, however, 11% of the published values were more than
3 sigma from truth: 74% of the angles and 9% of the active flows. A sensor reports at once only if it moved by 3 sigma. The
others keep an old value for up to 2 s, all with errors of the same sign, and the estimate is up to ten times more precise
than any one sensor. The centralized reference has the same fault. The target is 99% within 3 sigma, with at most 76%
within 1.

## Options

Replays of `scenarios/normal.toml`; the first five rows are six versions, the others fifty.

| Option | Within 1 sigma | Beyond 3 sigma | RMS error of injections / flows, MW |
|---|---|---|---|
| Plain WLS | 55% | 11.5% | 0.071 / 0.112 |
| Less weight for old angles | 57% | 7.7% | 0.071 / 0.122 |
| Also for old active flows | 64% | 4.7% | 0.080 / 0.118 |
| Much less for readings before the last change, whose time was given | 70% | 3.5% | 0.094 / 0.112 |
| A little less for all kinds | 62% | 7.9% | 0.074 / 0.115 |
| Add 0.15 of the sensor's sigma to the published sigma | 66% | 2.7% | unchanged |
| Add 0.3 | 75% | 0.7% | unchanged |
| **Add each value's measured volatility** | 72% | 0.7% | unchanged |

Weights were the first guess, and were wrong: they cost accuracy and do not remove a common error. A fixed addition barely
fits both limits, and inflates sigmas on a steady grid.

An estimate that follows truth with a delay T is wrong by T times its slope. So each value keeps the mean square of its
deviation from its own 0.5 s average, less what noise explains, over 5 s. That, times the readings' mean age, is added to
the variance. Changes above the reporting threshold are left out. The gains were fitted on seed 1, between two limits. One gain for
all kinds gave 77.5% within 1 sigma on the normal day; lowered to 72%, it left 1.2% beyond 3 sigma with bad telemetry, mostly
active flows on lines with parameter errors. Active flows now have twice the gain of the rest: 74% and 0.4% on the normal day,
71% and about 1.0% with bad telemetry (replays, counting values that the benchmark exempts). That margin was too thin.
Where sensors are being rejected, others have faults too small to detect, so a live variance grows by up to 70% with the share
of its area's sensors that are rejected. By itself that took bad telemetry from 0.91% beyond 3 sigma to 0.35%, with 81% within
1 sigma, and left the normal day unchanged. The constant was chosen once, on seed 1, and has no derivation.
 Old angles keep a lower
weight, because they also biased voltages (4.8% beyond 3 sigma instead of 1.0%).

The term depended on the version interval, because a deviation accumulates whole intervals of change: 71% of the values were
within 1 sigma at 60 ms, and about 88% at 620 ms. That explains the 75 to 79% of slower clusters. With the square divided by
its expected growth, one recording of `normal.toml` gave 70.7, 70.6 and 70.4% at 60, 180 and 480 ms. An area that moved to another
worker lost the term, which left up to 67% of the angles beyond 3 sigma; the new worker now derives it from the published sigmas.

The storm still had versions with 3% beyond 3 sigma, just after a large trip. A maximum-likelihood fit with four more features
seemed to gain nothing (0.48% beyond 3 sigma against 0.49%), because it fits the centre and not the tail. Tried by hand, a faster
average gained little either, but the mean deviation of the *area's* values of the same quantity did: when the others have just moved, a
value that has not is behind. Replays, each against the same one without that term:

| | Within 1 sigma | Beyond 3 sigma, mean | Worst version |
|---|---|---|---|
| `normal.toml`, seed 1 | 72.2 to 73.4% | 0.44 to 0.35% | 2.3 to 2.1% |
| 11 s of the storm at 6M readings/s, seed 102 | 74.8 to 76.0% | 0.44 to 0.32% | 2.9 to 2.0% |

The gains were chosen on these two recordings.

Limits: the term needs a few seconds of history, so it is absent from a single estimate, and too small just after a start. It is an average over time: just after a power flow about 1.5% of values lie beyond 3 sigma, and half a
second later about 0.3%.

## Past states

A past state is a single estimate, so it had no lag term. Estimating the second before T as well would triple a query's cost.
Publishing the larger of the past and the live sigma would hide what late readings gained. So each past variance gets the excess of
the variance that was published at T, limited to a quantile of its column's excesses; a value that was unknown then gets the median.
Ten states of a replayed storm (seed 101), percent beyond 3 sigma:

| | Voltages | Angles | P injections | P flows | Q flows | Within 1 sigma, all |
|---|---|---|---|---|---|---|
| Live | 0.17 | 0.97 | 0.20 | 0.23 | 0.23 | 76 |
| Past, without the term | 0.99 | **53** | 0.84 | **4.9** | 0.76 | 57 |
| Limited to the 90th percentile | 0.58 | 0.33 | 0.55 | 0.59 | 0.43 | 75 |
| **95th (chosen)** | 0.56 | 0.33 | 0.50 | 0.42 | 0.41 | 76 |
| 99th | 0.55 | 0.33 | 0.47 | 0.39 | 0.40 | 76 |

The first report of this fault named only the flows; nobody had looked at the angles.

## Steps must show at once

A step of 22 sigma in a small load can be below the threshold of the coarser flow sensors around it. Their old readings held
the estimate at 70% of the step, or got the new reading rejected. Old flow readings within three branches of a surprising
reading, across ties too, now get the part of the step that they could hide as extra variance. Discounting a whole area
instead cost 31 to 69% of its values in the prototype.

The storm's worst area was decided by steps at gateways in a noise burst. Their readings' sigmas were tripled, so a step of 24
sensor sigmas was below the 10 sigmas that count as surprising, and showed only 52% of its size for 0.6 s. The limit is now 10 of
the sensor's sigmas, but only 5 of the reading's.

## Misfit, slow timing and hidden steps

With field conditions on ACTIVSg10k, 2.9% of the values were beyond 3 sigma. On a 2,000-bus replay, slow timing alone gave 1.0%, line errors of up to 2%
alone 0.9%, and both 1.6%. Areas that had not accepted the hypothesis of wrong parameters had 4.5%, the others 0.7%. Their residuals do show it: the sum of
squares per degree of freedom had a median of 1.33 on ACTIVSg10k, against 0.98 on clean data. Scaling variances by that ratio, as the textbook does, is far too
little, since most of such an error goes into the estimate. The gain on the excess over chance was fitted on stored errors of seed 1:

| Gain on the excess; gain on the mean age | ACTIVSg10k, beyond 3 sigma | case9241pegase | Clean, within 1 sigma |
|---|---|---|---|
| None | 2.90% | 2.30% | 73.3% |
| 8; 0 | 1.08% | 1.35% | 73.6% |
| 15; 2 | 0.78% | 0.95% | 73.7% |
| 20; 3 | 0.78% | 0.91% | 73.6% |

On seeds 2 and 3 of ACTIVSg10k, 99.2 and 99.1% are now within 3 sigma, and 86% within one: the tails are long, and the centre pays for them. `field_small.toml`,
which has every fault at once, stayed at 1.8% in the fit.

On clean data the error ratio was 1.052, and 1.000 without the discount of flows near a step. That discount had treated Q like P. With a third of it for Q the
ratio is 1.024, and 1 of 1,259 steps in a storm of 3,800 buses missed a version. A third of the variance for P too gave the same ratio, and two hops instead of three 1.037.
Clean case9241pegase keeps 77% within one sigma, from its active flows (83%); a larger margin for noise did not change that.

In 4 of 304 random instances the lag term alone took sigmas past the coverage limit: it had counted the jumps of a changing explanation as volatility. It is now
capped at 4 sensor sigmas. With that and later changes to the search, seed 3 of ACTIVSg10k has 98.95% within 3 sigma and 79% within one.

## Clean data under slow timing (a miss)

Instances without a fault have 79% of their values within one sigma, where at most 76% are promised. 96 of them, from seed 600000, in percent within 1 sigma and beyond 3:

| Timing | WLS | With the lag term | With the search's doubts | With the [final checks](final-checks.md) | That, without the gain on the mean age |
|---|---|---|---|---|---|
| Prompt | 69; 0.8 | 72; 0.3 | 72; 0.3 | 72; 0.3 | 72; 0.3 |
| Spread | 67; 2.0 | 72; 0.5 | 73; 0.4 | 73; 0.4 | 73; 0.4 |
| Slow flushes | 67; 2.9 | 77; 1.1 | 80; 0.9 | 81; 0.8 | 79; 0.9 |
| Scans | 69; 2.4 | 76; 1.0 | 82; 0.7 | 82; 0.7 | 80; 0.9 |
| Deadbands | 77; 0.9 | 82; 0.6 | 82; 0.6 | 82; 0.6 | 82; 0.6 |
| Mixed | 69; 1.7 | 78; 0.8 | 83; 0.6 | 83; 0.6 | 82; 0.7 |
| All | 70; 1.8 | 76; 0.7 | 79; 0.6 | 79; 0.6 | 78; 0.6 |

A replay of `normal.toml` has 72.4% and 0.53%. So the target holds for prompt telemetry, and the final checks hardly matter. Under slow timing the errors have long tails:
the variants that reach 76% are at or over the limit of 1% beyond 3 sigma, and lack the terms that keep load steps between scans from being false values. With deadbands,
the required term for the deadband exceeds 76% by itself. Nothing was changed.
