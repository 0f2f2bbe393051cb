# Labels need the null space

## Problem

No value may be published that the readings do not determine, and 99% of those that they do determine must be. Three open
estimators return nothing at all if one region is unobservable.

## Options

| Rule | Undeterminable values published | Determinable values withheld |
|---|---|---|
| Tight prior on the previous estimate, limit on sigma (prototype) | 13,176 values wrong by over 6 sigma | |
| Weak prior on flows, limit on sigma (prototype) | 8.4% | 0 |
| The same, and a limit on the prior's share of the variance (prototype) | 0.95% | 13% |
| A prior ten times weaker (prototype) | 0.64% | 3%, and 7 of 36 cases diverged |
| Exact rank over a finite field | Not built: a second factorization without BLAS, and blind to weak directions | |
| **No prior: fix small pivots, and probe the null space** | 0 | 0.9% |

The last row is from 96 seeded cases of 57 to 150 buses against an SVD at the true state: silent regions (0.3% withheld),
40% of gateways lost (0.1%), 30 to 70% of P/Q pairs lost (1.6%) and of single quantities lost (1.3%). So the two harshest
patterns miss 99% by themselves. The prototype's cases were different, so its rows are only indicative.

The Cholesky factorization fixes an unknown whose pivot is below a threshold. Two extra right-hand sides give those unknowns
large random values, and so become null vectors; they travel through the merge tree with the step. A fully observable grid
pays for two more columns and has no bias. LAPACK cannot skip a pivot, so the diagonal blocks are factorized by our own code.

## What failed

- **Propagating the rounding level by multipliers.** A pivot is rounding noise if it is below 1e-13 of the largest entry
  cancelled in it. Multiplying that level along the elimination overestimated it exponentially: on case9241pegase, healthy
  voltages were fixed and 5,699 good sensors rejected. The multiplier is now capped at 1.
- **One threshold for all buses.** ACTIVSg25k and 70k have windings of 10 to 50 per unit, where a measured flow gives the
  angle only to 2 to 14 degrees. Fixing those angles published flows with a sigma 60 times too small. The threshold now
  follows the weakest nearby branch.
- **Weak directions hide null ones.** Fixing a weak unknown can make a later null pivot look merely weak, with a small probe.
  Four values leaked through losses and charging. A value now needs an almost exactly zero probe if its bus's voltage or
  its other component is undetermined; that raised the withheld share from 0.4% to 0.9%.
- **A lower threshold** (0.1 instead of 0.03 as the largest conditional sigma) withheld less where single quantities were
  lost, but published an undeterminable voltage. At 0.4, whole cases diverged.

## Expiring readings, and the second root

In one storm run, 8 values were inferred that the reference found undeterminable (-12.6 MW with a sigma of 10, against a
true -1.5). The property test had not shown it, because it loses sensors evenly. Two reproductions did:

- **Expiry:** 400 buses in 4 areas; the analog readings of 120 buses expire in random order, in 12 steps; 40 seeds.
- **Replay:** 2,000 buses with the storm's impairments, and five outages of 20% with two unreported trips each.

| Of 480 versions of the expiry | Live, before | Live, after | Flat start, before | Flat start, after |
|---|---|---|---|---|
| With a value that is inferred but undeterminable | 21 | 0 | 21 | 0 |
| With an error over 6 sigma | 12 | 0 | 19 | 0 |
| Determinable values withheld | 4.8% | 1.5% | 4.4% | 1.3% |
| Mean rounds | 2.1 | 2.1 | 11.3 | 5.4 |

Reused variances were the first suspect, but flat starts failed as often. There were five causes.

| Cause | Seen | Change |
|---|---|---|
| Where a flow is undetermined, the loss term makes the rank depend on an arbitrary linearization point, and Gauss-Newton does not converge | Most leaks, and three quarters of the withheld values | Relax the branch: free flows, no equations. By itself: 4.4% to 0.9% withheld, 11.3 to 5.7 rounds |
| P follows only from the reactive loss, so its sign is open | 132 MW with a sigma of 8, against a true -120 | Relax that branch too. Withheld values rose to 1.3% |
| An unpaired current picks the wrong sign, or gives a voltage from P and Q | -8.4 MW with a sigma of 0.2, against a true 8.4 | Use it only if the flow is nearly linear or the second root is 4 sigma away, and never if it is critical |
| Two readings with a leverage of 0.5 each expire together, and the variances are reused | A sigma 13 times too small | Recompute when the *sum* of removed leverages exceeds 0.6, for P and for Q |
| A flow follows from a loop through a branch that has tripped unreported | Replay only: 9 of 300 versions had leaks, mostly beside such a trip; now none | After 3 s of silence, infer nothing at that gateway. It withholds about 0.4% of the storm's values for 2 s per outage |

Rows that touch an undetermined flow are all critical, so removing them loses nothing that is determinable. Relaxing a weak
branch does lose values. The property test now withholds 0% with silent regions or lost gateways, 0.4% with lost pairs and
2.9% with lost single quantities (1.3% before).

| Rejected option | Why |
|---|---|
| A probe limit of 1e-4 of the variance for all values | Left a tenth of the leaks, withheld 1% more, and did nothing for convergence or roots |
| Exact rank of a decoupled model, per area | One bus in six is at a tie, where the analysis would have to guess. Not built |
| Restoring the equations in every attempt | Two or three rounds in every version, for as long as any part is unobservable |

The reference had [false positives of its own](reference-estimator.md#measured-values-that-it-called-undeterminable), which
are among the "before" counts. The "after" columns count a value only if an SVD at the true state agrees.

On grids that had not been used, case118 and another synthetic grid showed no fault in 3,840 versions. ACTIVSg500 had one more
wrong sign: -156 MW with a sigma of 3, below the sigma from which branches were examined. A flow whose own loss suffices to
determine it is now relaxed at any sigma above its area's typical sensor. One of 1,200 versions there still has two values at
7 sigma. Live attempts have since begun to defer relaxation to the next version, which withholds 5.5% in the expiry test.

## A trip between two silent gateways

Their last readings and their `closed` reports count for 5 s, and contradict the newer readings around them. Dropping old
readings was one of the explanations that screening compares, but it kept the reports, so the best fit put 544 MW on an open
line with a sigma of 0.4, or blamed 300 good sensors. The same trip after the readings had expired was harmless. So a
gateway that has been silent for 250 ms, and has two contradicted quantities, now expires at once, reports included.

| 32 trips on 1,000 buses | Flat start, before | After | Live, before | After |
|---|---|---|---|---|
| Values over 5 sigma outside the range from old to new truth | 852 | 21 | 314 | 4 |
| Unknown values | 804 | 2,021 | 1,732 | 2,565 |

The rest are three small trips whose effect on the old readings stays within the tolerance for their age.

## The critical flag across areas

An area can solve for the effect of its own critical sensors, but a neighbour needs that effect at all of its boundary buses.
It now travels as a fourth right-hand side. Hiding it in the two probes was rejected: near an unobservable region their
rounding noise is as large as the effect.

## Rank, not precision

Independent tests found nearly every angle withheld on grids with V, P and Q at each bus and no flow sensors, and results that depended
on the number of areas. `experiments/survey_observability.py` reproduces this on 53 MATPOWER cases of up to 1,500 buses, with 1, 8 and
many areas (133 estimates for each plan). The table has the values withheld, of about 170,000 that the reference determines within the limits.

| Change, cumulative | Injections | Flows | Both | Injections and one voltage | The same at 10% (of 110,000) |
|---|---|---|---|---|---|
| Before | 42,865 | 237 | 12 | 54,945 | 15,627 |
| Relax a determined flow only if losses give over half of its information | 15,128 | 615 | 0 | 28,595 | 8,913 |
| Only if the rest cannot exclude the second root | 4,649 | 615 | 0 | 18,266 | 8,509 |
| A pivot threshold 100 times lower | 4,657 | 0 | 0 | 15,839 | 3,899 |
| No isolated solve of an area without flow sensors; test only near the solution | 0 | 0 | 0 | 6,605 | 3,568 |
| Also relax a voltage drop with a sigma over 0.03 | 0 | 0 | 0 | 8,331 | 4,558 |

The old test compared a flow's sigma with the area's typical sensor, so one coarse generator relaxed a branch, which made its neighbours
undetermined, and so on. The new one asks where the information comes from. One product with the global covariance gives every row's
response to the flow, and from that the share that passes through losses. It is 1 for a flow that only losses determine, at any scale of
the sigmas. A second factorization of a lossless model would be exact, but costs every area a round whenever an outage changes.

What failed:

- **The share alone.** Losses often give most of the information on a generator's flow, although its own coarse sensor fixes the sign.
- **Ignoring the direct readings.** With random loss of sensors, a radial 450 MW generator then settled at -212 ± 57 MW in 2 of 120 cases.
  Doubling the share of a flow that crosses a tie withheld 16,666 values again. Now a share above one half relaxes a branch if no reading of the
  same component responds.
- **A threshold 10,000 times lower** gained nothing more.

`experiments/survey_sensor_loss.py`, with single quantities lost in 500 cases: 4.6% withheld and none over 6 sigma before; 2.5% withheld and one
case with a wrong root after, in which a good reading had been rejected. The last two columns still lose values on case59, case145, case300 and
others, where sigmas of tens of MW make the linearization invalid.

Two more causes showed only on large grids and in replay. A stiff phase shifter started flat with 425 per unit of flow, and the voltages of
the RTE cases collapsed; the shift is now spread over its loop first. And the retry of relaxed branches, once per second, withheld a third of a
feeder's voltages for one version each time. It now follows new rank, and otherwise runs every 10 s.

In `field_small.toml` and `field_radial.toml` (seed 1), 7.7 and 7.4% of the determinable values were `not_converged`. One bus without a solution kept
every screening step short, so its whole area failed; such a bus now becomes a pocket. And relaxations were deferred to the next version at any
time, now only in the 2 s after an outage ends. That left 2.6 and 1.8%, measured while its start counted too.

On the 22 cases of 1,500 to 14,000 buses, five estimates with injections only were incomplete, because a search for faults ran on a flat start that had not
converged elsewhere. It now waits. One more, case2869pegase in 179 areas, published sigmas of 0: a front with multipliers of 1e4 amplified the rounding errors of
its covariance until it was indefinite. A negative variance now counts with its magnitude; errors of 10 sigma remain there. Pivoting in the fronts would be the cure.

ACTIVSg70k with injections only, in 546 areas, diverged from a flat start after the third round: half of its determined values were withheld and 363 good
sensors rejected. The first guesses were wrong. No pivot of the merge tree was fixed, and a new base for the boundary did not help by itself. The cause was the half
step that an area takes when its error stops falling. While a flat start approaches, that leaves the two ends of a tie with different linearizations, and without flow
readings nothing absorbs the mismatch. Half steps now wait until the grid is near its solution. It converges in 8 rounds, with no value unknown and the largest
error at 4.7 sigma, as it does in 8 areas. The survey of the 75 cases of up to 14,000 buses withholds nothing with any of the three plans. On the three largest cases
its reference does not finish.
