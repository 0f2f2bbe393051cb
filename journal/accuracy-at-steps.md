# Accuracy of versions that are scheduled by steps

## Problem

After [the change of scheduling](attempt-scheduling.md), single scaled-down runs had an `error_ratio` of 1.4 to 2.05, and one a `faulted_area_error_ratio` of 8.5.
The suspect was the version exactly at a step. It had a fault (E40), but that is not what raised the ratios in the runs below.

## The high ratios are single voltages (E41)

Four recorded runs of seed 1, none with a violation, and none of their 1,033 versions with a false value:

| Run | `error_ratio` | Worst sample | Its cause | `faulted_area_error_ratio` |
|---|---|---|---|---|
| 2,500 buses, nine node faults | 5.14 | 11.2, 151 ms after a step | Two buses, 0.047 pu off with a sigma of 0.020 | 1.07 |
| The same again | 1.18 | 1.27 | The same sample came 43 ms later, and lacked that error | 1.12 |
| A tenth of the storm | 1.53 | 2.4, 246 ms after a step | A few buses, 0.006 pu off with a sigma of 0.005; not traced further | |
| That with Poisson steps | 1.20 | 1.44, 30 ms after a step | Five inferred flows; the worst 10 MW off with a sigma of 13 | |

Errors beyond 3 sigma had no share in the excess of any of these. The 8.5 and the Poisson run's 1.87 did not recur.

In the first row, the only voltage sensor behind a transformer sent one noisy reading, 6.3 sigma low. A moved tap was the cheapest explanation, so the estimate followed the reading for 0.8 s, with a sigma that covers
the alternative. The reference never gets noisy readings, and knows these voltages to 0.00015 pu, so two buses outweigh the other 2,498. In a small test, a reading that is 8 sigma off is discounted instead.
A replay of b71dd33 gives the same wrong value at the same time. Nor does the scheduling make such versions more frequent: the norm of the voltage errors exceeded 2.5 times its median
in 3.2 and 4.0% of the versions at intervals of 50 ms (seeds 1 and 2), and in 3.7 and 0% of those scheduled by steps. With five samples, about one such run in six has one of them.

Making the tap wait for a second reading was not tried. It would delay real taps, and needs the generated instances to judge.

## Ratios near 50 are trips in a region that has just gone silent

Two full storms of seed 9301 had an `error_ratio` of 47 and 49, with a median sample of 1.05 and no violation. The first guess was again a version at a step. A replay around the five
sample times shows otherwise: a region's gateways go offline at 20.00 s, a feeder inside it trips at 20.29 s, and the sample is at 20.8 s. Until 1.1 s after their last flush
the gateways' readings count, so four dead buses have 1.03 pu. The norm of the voltage errors is 2.05 pu for that second, and 0.02 otherwise. The reference is given the true topology.

This is the trip between silent gateways that the manual lists as undetectable. We did not check whether a distant meter shows it by over 3 sigma, and it counts as a miss. [A twin was found later](undecidable-cases.md#review), for a small feeder.
A shorter wait would narrow the second but not close it, and would blank regions at each brief stall. Seed 9201's ratio of 52 was not replayed.

## Sigmas at the time of a step were too narrow (E40)

In that version no periodic reading shows the step. The [lag term](sigma-calibration.md) is a mean over time, plus a multiple of the movement that has been seen, and here the least has been seen.
Percent of all published values beyond 3 sigma, in replays without exemptions (`python -m benchmarks.replay.step_versions`); the target is 1:

| | Every 50 ms: first version after a step | By steps: first version (the worst one) | By steps: all versions | First version, with the patch |
|---|---|---|---|---|
| A tenth of the storm, 26 steps a second | 0.50 | 0.98 (2.1) | 0.41 | 0.81 |
| That with 5.2 steps a second, seed 2 | 0.71 | 1.33 (5.5) | 0.53 | 1.17 |
| That with clean telemetry at 200,000 readings/s, seed 1 | 0.84, in a shorter replay | 1.00 (4.2) | 0.60 | 0.92 |
| 2,500 buses, seed 2 | 0.38, in a longer replay | 0.62 (3.1) | 0.35 | 0.56 |

The excess is in angles and flows. No such version had a false value that is not exempt, and the four runs above had 99.56% or more within 3 sigma.

- **Counting the newest change a second time** (`experiments/newest_change_variance.patch`) lost. It gains about a tenth, and puts up to 0.8 points more of all values within one sigma, where 76% are the limit.
  The worst versions hardly improve (5.5 to 5.3%).
- **A factor for these versions alone** was not built. In the second row, sigmas 1.15 times as wide give 0.89%, and 1.3 times 0.58%, but then 82% are within one sigma.
  It would also need the sequencer's word, and would treat a single step like a group of fifty.

### The fix: the lag term follows the grid's pending steps

At full size the excess is larger: 7% of the angles and 1.4% of the active flows. The lag term is the time average of an error that jumps at each group of steps and then decays.
A distant area's readings show nothing, but the whole grid's do. So each area counts its readings that stepped in the last 4.5 s, weighted by `exp(-age / (0.3 * mean reading age))`,
and sends that count and its time average in its summary. Their ratio over the grid, from 1 to 6, scales the lag term. It is about 3 at a group of steps and 1 with independent steps or none.
It needs no message, no state besides the facts, and nothing from the sequencer.

Percent beyond 3 sigma / within 1 sigma, in full-size replays of 11 s with the sequencer's as-of times. The options were evaluated on stored errors of the first two rows.

| | At a step, before | After | Other versions, before | After |
|---|---|---|---|---|
| `storm.toml`, seed 7401 | 1.39 / 70.5 | 0.59 / 76.6 | 0.40 / 76.4 | 0.24 / 78.0 |
| `normal.toml`, seed 7402 | 0.79 / 69.7 | 0.43 / 74.2 | 0.38 / 72.2 | 0.31 / 73.5 |
| `storm.toml`, seed 7403, held out | | 0.56 / 75.0 | | 0.18 / 75.5 |

| Option that lost, at a step of the storm | Result |
|---|---|
| More variance for the flows of areas that have stepped | 1.21%: most of the excess is far from any step |
| A term in the pending steps that does not scale with the measured volatility | 0.60%, and the best for angles (1.0%), but its gain of 500 variances belongs to one grid |
| Also a ratio below 1 between the groups | The same tails, and 1.6 points fewer within one sigma. It would shrink the term for a drift without steps |
| A decay over 0.5 of the mean age | 0.72 to 0.83% |

The worst single version still has 1.6 and 2.6%, at the largest trips. E41 is of another kind, a [choice between explanations](undecidable-cases.md#review).

## The scheduling's tests against those that they replaced

Five cases were added to `test_watermark.py` and `test_scheduling.py`, and passed at once: a delay of 900 ms that falls in stages, one late gateway among six, a watermark that advances 4 s late,
the loss of a worker alone, and a lasting delay across the crash of a worker or the leader. Two of the earlier assertions are reversed by design: a short delay is now awaited, and so is the outage of
half of the gateways, for at most 0.7 s. Attempts with many late gateways are no longer discarded; the tests require instead that none is committed during a lasting delay.
