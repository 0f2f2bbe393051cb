# Voting and fusing redundant sensors

## Problem

A quantity has about five sensors whose readings are up to 2 s apart. When the newest disagrees with the older ones,
it is either a real step, which must show at once, or a bad reading, which must not reach the estimator.

## The vote

| Rule | Why not |
|---|---|
| The majority wins | A step waits for most sensors, and forever for those of a silent gateway, until they expire |
| The newest wins | Every gross error replaces a good value, and costs the estimator a residual test |
| Disagreement gives no value | Every gross error costs coverage |

Sensors report a large change by exception, so the silence of a sensor whose gateway has been heard since is evidence
that nothing changed. Older readings vote only on that evidence, and only within 2.5 s, which bounds the delay for sensors
that are merely polled. Two newer readings that agree always win.

The window was 1 s at first. Sensors report every 2 s, so a sensor with a gross error was often over 1 s newer than its two
good neighbours, and won. On flows that nothing else checks, that published errors of 16 to 28 MW in 4 of 73 replayed versions of
`bad_telemetry.toml`, seed 3. The window now exceeds the reporting period.

The limit for agreement was 4 sigmas at first. That outvoted 5e-5 of clean sensors, and each such case moved nearby
estimates by up to 1.2 sigmas from the reference. At 6 sigmas none is expected among a million.

## The variance

In the storm 7% of the readings have three times their stated noise, in bursts per gateway. Few of those are outliers,
so voting cannot remove them. Fused values of one shard against ground truth (`experiments/measure_table.py`, 69,385
quantities, 60 frames):

| Method | RMS error / sigma | Over 1 sigma | Over 3 sigmas | Outvoted per frame | Without a value |
|---|---|---|---|---|---|
| Stated sigmas, vote at 4 sigmas | 1.262 | 35.4% | 2.84% | 3,297 | 0.218% |
| Noise factor per gateway and 0.26 s, vote at 4 | 1.034 | 32.2% | 0.59% | 150 | 0.006% |
| The same, vote at 6 (chosen) | 1.036 | 32.3% | 0.61% | 20 | 0.003% |

A factor from each quantity's own scatter was not built: with 3.5 degrees of freedom it would miss most bursts and
inflate clean sigmas. A gateway has about 180. The factor is applied only at eight standard deviations of its chi-square
(five still raised 51 clean variances of ACTIVSg25k by up to 3.6 times, which moved the estimate by 1.4 sigma),
so clean data keeps its stated sigmas, and it is computed only for gateways whose total scatter is suspicious. It costs
about 0.05 cores per shard.

Fusion cannot see errors that all sensors of a quantity share. A change of under 3 sigmas is reported by nobody until
the next period, and is coherent across the grid; the frame carries the ages so that the estimator can allow for that.
