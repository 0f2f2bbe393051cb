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

## Known weakness

With many unpaired readings, a weakly determined voltage can converge to the other root of its quadratic equation. In a
replay with random single quantities missing, errors reached 0.5 per unit. Inferred voltages more than 0.25 per unit beyond
all measured ones of their area are now withheld; smaller errors of this kind remain possible.

The property tests do not cover everything. In one storm run, as a silent region's readings expired one by one, 8 values in
two of five sampled versions were inferred although the reference finds them undeterminable (for example -12.6 MW with a sigma
of 10, against a true -1.5). The benchmark counts that as a violation of P5. The likely cause is a direction that is weakly
determined at our linearization point and not at the true one; it has not been diagnosed or fixed.
