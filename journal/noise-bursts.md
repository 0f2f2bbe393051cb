# Bursts of noise, and the error ratio

With competing explanations the storm's error ratio rose from 1.1 to between 1.5 and 2.0, and half of its searches were started by one
noisy reading. The ratio is an RMS, so a few values with honest but large sigmas decide it. Attributing the squared error to single
values found four causes.

| Cause | Remedy |
|---|---|
| The redundant sensors' noise factor was 1 at the edges of a burst, where a period has few readings | A forward-backward pass over the periods (`telemetry/noise.py`). Large residuals in 10 s of the storm at a fifth of its size: 103 to 36. |
| Sensors without redundancy had no noise factor, so the search had to explain their bursts | A hidden Markov model for each gateway (`measurements/bursts.py`), and a robust weight for a single contradicted step |
| The conclusion granted the freedoms of all rivals, such as a tap for one noisy voltage | A rival that costs over 4 more than the best, and a parameter that a plausible explanation does without, only widen sigmas (`explanations/rivals.py`). This removed samples with voltage ratios of 1.3 to 3.6. |
| Values that only discounted readings held were published with sigmas of tens of MW | They are withheld (`publication/discounts.py`), except in areas with slow scans |

## Results

`python -m benchmarks.replay.scenario` replays these in one process. The figures are for full size, seed 11, attempts 200 ms apart.

| Scenario | Error ratio | Coverage | Within 3 sigma | Within 1 sigma | Longest false value, s |
|---|---|---|---|---|---|
| `normal` | 1.03 | 1.000 | 0.996 | 0.74 | 0.41 |
| `storm` | 1.08 | 0.999 | 0.999 | 0.79 | 0.23 |
| `bad_telemetry` | 1.10 | 0.999 | 0.998 | 0.82 | 0.43 |
| `islanding` | 0.95 | 1.000 | 0.998 | 0.79 | 0.47 |
| `reconnect` | 1.14 | 0.997 | 0.995 | 0.76 | 0.40 |

Instances of `noise_bursts` and `noisy_gateways`, from `python -m benchmarks.replay.instances`:

| | Seeds | False values | False past states | Coverage misses | Mean coverage |
|---|---|---|---|---|---|
| Before | 64 from 4000 | 6 | 3 | 20 | 0.955 |
| The burst model alone | The same | 4 | 4 | 8 | 0.985 |
| With all remedies, and other changes of the estimator | 192 fresh ones from 12000, also with `none`, `reversed`, `misscaled` and `swapped` | 1 | 0 | 5 | 0.996 |

Noisy readings that reached a solve with an error of over 5 of their sigmas fell from 3,926 to under 1,000. On the fresh seeds
`noise_bursts` has a median ratio of 1.16 (2.7 before), 83% of its errors within one sigma (89%), and at most 6 rejected good sensors (29).
The storm's searches fell from 3.3 to 1.15 an attempt at a fifth of its size, partly through other changes.

The model costs 5% of an attempt's CPU time. It cost 8% before quiet gateways were updated only once a second.

## What failed

- **Flows alone.** A trip under staggered scans looks like a burst, which is why [an earlier detector](measurement-model.md) was dropped.
  What separates them: a change moves one load and shifts all voltages one way, and the other readings follow.
- **Counting corroborated steps.** In a burst some steps match their prediction by chance. Only the net support counts.
- **Flagging a held reading as scanned.** That made a known change discount it, which freed taps: the storm's ratio rose from 1.33 to
  1.98. Without the flag, holding lowers the error by 5%.
- **Ending the robust weight at the next different value.** A sensor that repeats its value then keeps the weight for ever. Also, the
  residual of an unused row contradicts nothing.
- **A noise factor for any scatter.** A gateway whose sensors have different wrong scales passed as noisy, and its readings were
  averaged. Gross scatter now goes to the vote.
- **Withholding everything in a wholly silent area.** One sample of `reconnect` had a coverage of 0.76. Its analog values now stay,
  with sigmas that grow. Applied to each area by itself, that showed five dead buses at 1.0 pu for 3.5 s in a regional outage of the
  storm (seed 8, error ratio 41), so it now needs the whole grid to be silent.

## What remains

- The one false value of the fresh seeds is of swapped sensors, and three of the five coverage misses have slow scans. An earlier build had four,
  of 1.1 to 1.3 s. In 12085 an undetected burst was explained as an impedance. In 12113 swapped sensors misled the alignment, and the
  model then seemed to take real steps for bursts (`OPEN_STEP_ODDS`). The burst model has not changed since, so both can recur.
- In the first second of a miswired gateway, before its sensors have lost, a sample of `bad_telemetry` at a fifth of its size can have a ratio
  of 9 to 14. The median is 1.1 (1.6 before).
- `field_small` and `field_radial` have ratios of 55 and 117 for seed 1, although the median sample has 1.1. The error is at buses that
  lost or regained their supply in the last 5 s: the estimate is 1 pu off until a reading shows that, and the reference knows the true
  topology. No weighting changes that. Their coverage was 0.95 and 0.92.
- No cluster run confirms the table. One of `normal` for 20 s, on a machine with a load of 58 on 32 cores, published only 15 versions, with
  a ratio of 1.9. Its checks took 74 s, nearly all for the accuracy figures.
- During the outage of `reconnect`, one sample has 98.2% within three sigma and a coverage of 0.978.
