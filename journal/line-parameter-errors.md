# Errors of all line parameters

## Problem

"All impedances are off" was a hypothesis that each region judged by itself, in every search. It competed with a change and with one
wrong reactance, and the winner alternated. Whenever it lost, the sigmas assumed exact lines. `field_parameters.toml` had a false value
for 20 s, and every area searched all the time.

## One level for the whole grid

The relative error of the impedances is a variance component. Each conclusion scores ten levels from 0 to 11% on the residuals of its area's own
branch equations, which needs no solve. The scores travel in the areas' summaries, and the level with the least sum is assumed by every
explanation. The hypothesis remains, for a region that is at least twice as bad.

- The score is a composite likelihood. Each row's cost is capped, so that one wrong reactance counts as an outlier.
- Readings of different ages misfit too, so the median residual of the readings sets the scale of the noise.
- A score from a time when a change had discounted most readings pulled the level back to 0. Scores are now weighted by their range.
- Errors of 2% start no search, so up to 16 areas search once after a live start.

| 60 instances of `lines_2_percent` and `lines_10_percent` | False value over 1 s | Coverage under 0.95 | Mean coverage | Within 3 sigma | CPU-seconds each |
|---|---|---|---|---|---|
| Each region by itself | 1 | 11 | 0.978 | 99.1% | 1.79 |
| One level | 1 | 5 | 0.990 | 99.4% | 0.95 |

The true values are 1.15% and 6.8%, for lines only. The estimates were 0.7 to 1.4% and 4 to 8%. In networks of 24 to 57 buses, and radial ones, the
evidence for 2% is often too weak, and the level stays 0. Of 187 instances with exact parameters, 2 had a level of 0.7% for a moment.

## Loops that a region cuts

The whole grid's solve takes each area's corrections as constants. They fitted the area's region, but a loop through several areas lies in no region.
It kept its mismatch, which the solve forced upon the flows: -877 ± 6 MW for -947, for good, and good sensors were rejected.

The figures are from `python -m benchmarks.replay.scenario scenarios/field_parameters.toml --seed 1 --worker-count 2 --interval-ms 150 --end-s 12`,
on a loaded machine.

| Option | False values | Longest, s | Rejected sensors | Search CPU for each version, ms |
|---|---|---|---|---|
| One level | 1,420 | 7.1 | 67 | 345 |
| Regions with 400 other buses | 63 | 3.8 | 22 | 597 |
| A variance for what distant branches determine ([the patch](../experiments/outside_parameter_variance.patch)) | 504 | 4.4 | 59 | 260 |
| **That, and the region's edge held at the whole grid's estimate** | 10 | 0.3 | 22 | 174 |

The last is the restricted additive Schwarz method, with the whole grid's solve between its iterations. Each area sees the share of a loop's mismatch
that falls into its region, and absorbs it. It costs one solve. The edge is held only for the corrections: in the search it would import the neighbours' faults.
With it, the variance for distant branches changed 81 false values to 78 on another seed, so it was removed.

Not built, or without effect:

- **Soft branches in the whole grid's solve** would need no corrections. They triple its variables, and a tie has no variable that could absorb an error.
- **Gradient steps on the whole grid's Lagrange multipliers** need a step size for exactly the loops that no region sees.
- **Averaging successive corrections** left the largest errors at 4 to 7 sigma, against 4 to 5.5.

One more error was in the model of the errors. A link's variance lacked the charging at its to end, so a cable's reactive flow was -125 ± 3 Mvar for -143.

## What remains

- After a start with errors of 10%, the corrections take a few refreshes to agree. Until then some flows are off by 7 sigma, and a few good sensors are rejected.
- Transformers and lines share one level.
- The level is not published, so nobody is told that the model's impedances are poor.
