# The reference estimator: brute-force precision instead of special cases

## Problem

`coverage` needs the reference's sigma of about 350,000 quantities per version, and P5 needs to know exactly which of
them the readings determine. The reference must be independent of the product, so it cannot borrow the product's
treatment of short branches or its observability analysis; a shared mistake would be invisible.

## Options

| Option | Outcome |
|---|---|
| Dense SVD of the Jacobian | Exact, and used as the oracle in tests. Not feasible beyond a few hundred buses. |
| `splu`, sigmas from random samples | Not built. With n samples a sigma is uncertain by 1 / sqrt(2n), so 200 solves still misjudge values within 5% of the limit. |
| Float64 selected inversion with a weak prior | The prototype. A prior weak enough to find the null space made pivots fail in 3 to 16 of 36 cases; with damping it called 0.6 to 1% of undeterminable values determinable and withheld 3 to 13% of the others. |
| The same in double-double arithmetic | Chosen. |

A gain matrix has entries of 1e20 (zero injection with sigma 1e-5 beside a reactance of 1e-5) and a prior of 1e-6: 26
digits. Double-double has 32. The prior's share of a variance is then below 1e-4 or near 1, so four random probes
separate the two cases, and the result equals the SVD's null space in every test.

## Cost

One core of a busy shared machine, with all sigmas:

| Grid | Start | Iterations | Time |
|---|---|---|---|
| case9241pegase | flat | 6 | 4.5 s |
| ACTIVSg25k | flat | 8 | 9 s |
| Synthetic, 38,000 buses, 1.4M sensors | truth | 4 | 10 to 13 s, of which a factorization takes 0.5 s and the inversion 1.4 s |
| ACTIVSg70k, 30% of regions without readings | truth | 26 | 72 s |

Regenerating the readings of the last 5 s takes another 8 s at the storm's rate. Five versions run in threads.

## What failed

- ACTIVSg70k did not converge in 40 iterations: 63 quantities alternated between two points, 0.44 sigma apart. The
  cause was a few current readings whose noise put them above the 4 sigma threshold although the true current was
  near zero, where |I| has a kink. One value was 12.5 sigma off. Testing the estimated current too brought that to 5.3.
- A limit on the *estimated* current made the reference irreproducible: any other estimator decides some currents near the
  limit differently, and each moves a flow by up to 1.4 sigma. Both now use a current that *reads* at least 6 sigma. The
  reference keeps a limit of 1 sigma on its estimate, for readings from before a trip.
- With a step damping of 1, the first step from ground truth moved unobservable regions by 0.47 rad, and their zero
  injections then took 30 iterations to settle. A warm start now uses 100.

## Measured values that it called undeterminable

While a silent region's readings returned, the P5 check failed in 18 of 426 replayed versions, mostly on injections that were
plain sums of measured flows. With P measured at both ends of a lightly loaded line and Q unmeasured, the loss gives Q about
as much information as the prior does. The prior then supplies up to a quarter of P's variance, far above the limit of 1%.

Counts are from 180 cases with 81,540 values that an SVD at the true state leaves undetermined.

| Rule | Observed or inferred values called undeterminable | Undeterminable values missed |
|---|---|---|
| Prior 1e-6, share over 1% | 825 | 181 |
| Prior 1e-8, share over 50% | 0 | 21,016: four probes are too noisy for that limit |
| **The first, and a prior of 1e-10 must contribute more** | 0 | 194 |
| The same, 100 times more (a third of the cases) | 0 | 173 instead of 121 |

That left 2 of 568 versions. There, noise made the loss negative, so the reference converged to the apex of the parabola,
where the Jacobian is singular. The check now decides its candidates with exact readings, which keep the reference at the
true state. That change by itself had removed only half of the false alarms.

## A wrong guess: that the reference is calibrated

On `normal.toml`, with clean data and the true topology, the reference is not within 3 sigma of truth 99% of the time:

| Time after a power flow | Voltage | Angle | P flow | Q flow |
|---|---|---|---|---|
| 0.15 s | 0.952 | 0.225 | 0.881 | 0.985 |
| 0.60 s | 0.992 | 0.341 | 0.940 | 0.992 |

A sensor that a step moves by under 3 sigma keeps its old reading for up to 2 s. Those errors are small (the readings'
RMS error is 1.02 to 1.05 sigma) but coherent, so redundancy does not average them out. With simultaneous readings 66 to
70% lie within one sigma. So the product's sigmas need a term for reading age, and `reference_three_sigma_fraction`
is reported beside ours.

`benchmarks/compare_estimators.py --reference` compares the product with the reference on MATPOWER cases.
