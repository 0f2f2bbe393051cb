# A field that is not kind

## Problem

Release 0.2.0 met its accuracy targets on the simulator, and published false values on an independent feed. The simulator gave an
event's reports one timestamp, flushed every gateway every 100 ms, never froze a status and never moved a tap. Each full-size run took
minutes and showed a few faults, so each new seed got a new rule. The estimator's redesign needed thousands of cheap, varied cases.

## One generator for the cluster and for one process

A separate in-process generator would have been quicker to write, as in the prototype of the competing explanations. We did not build one:
a case that passes there says nothing about the readings that the cluster gets. An instance is an ordinary `Scenario`, and its flushes
come from the same kernels. That costs about 0.27 CPU-seconds per instance for the power flows and tables.

The kernels have no state ([simulated traffic](simulator-traffic.md)), and each condition had to keep that.

| Condition | Chosen | Rejected on paper, and why |
|---|---|---|
| Flush intervals of 0.1 to 2 s | A gateway sends every n-th base interval, with the readings of all n | A schedule for each gateway: one kernel call would no longer serve a whole process |
| Deadband | Fixed levels one deadband apart, at a random offset; a crossing reports | Distance from the last report needs up to 30 s of history for each sensor and flow. Both keep the value within one deadband; levels report an oscillating value more often. |
| Spread of an event's reports | A fixed delay for each sensor, 70% of it shared by its gateway | A delay for each event: two events could give one sensor two reports with one identity |
| Link delay | The gateway sends everything later, `sent_at_us` included | A proxy or a queueing discipline for each of 6,000 connections. Acknowledgements are therefore not delayed. |
| Independent event times | One power flow for each step | Superposing the steps of one flow would not be a power flow. The storm then has about 2,900 flows and 7 GB of truth, so `field_storm` keeps grouped load steps and gives only its faults their own times. |
| Two faults in one place | A `location` orders the candidates by hops from a random bus | Independent places: on 100 buses most pairs would not interact |

`storm.toml` is unchanged: for seed 1, a SHA-256 over its steps and every seventh flush of every third gateway is the same before and after.

## What went wrong

- A corruption starts at a power flow. The zeros of a 0.5 s reboot could therefore start after the gateway had returned with
  correct values. A reboot now has a flow of its own.
- The integrity poll after a clock is set fired once on gateways whose clock was never unset, because an empty period still had an end.
  A test that counts polls found it.
- The reference took a corrupt on-change sensor's last correct report as confirmed by the gateway's later flushes.
- Checksums were read back with one scan for each distinct clock. With every clock a few milliseconds off, that would be one scan per gateway.

## The estimator of 0.2.0 on each condition

20 instances per row, one fault each, on the development networks, with the estimator as it was before any change of behaviour. Timing is `spread`
(reports up to 300 ms late, clocks up to 40 ms off) unless the row names another. The first five columns count instances; the rest are 5 s after the fault.

`python -m benchmarks.replay.instances --fault-counts 1 --faults NAMES --timings TIMING --count N`

| Condition | False value > 1 s | Breaker > 5 s | Energization > 5 s | Past state wrong | Coverage < 0.95 | Coverage | Within 3 sigma | Median error ratio | Most good sensors rejected |
|---|---|---|---|---|---|---|---|---|---|
| `none` | 0 | 0 | 0 | 0 | 0 | 0.999 | 0.999 | 1.02 | 0 |
| `stuck_both_ends` | 4 | 6 | 2 | 6 | 4 | 0.956 | 0.996 | 1.07 | 15 |
| `reboot_zeros` | 18 | 0 | 11 | 19 | 7 | 0.967 | 0.973 | 1.09 | 32 |
| `reboot_zeros_and_open` | 19 | 17 | 19 | 19 | 2 | 0.985 | 0.978 | 1.40 | 47 |
| `frozen` | 16 | 10 | 5 | 12 | 1 | 0.992 | 0.982 | 6.42 | 4 |
| `frozen_with_noise` | 13 | 11 | 3 | 9 | 4 | 0.972 | 0.985 | 3.59 | 9 |
| `tap_step` | 18 | 0 | 0 | 16 | 1 | 0.991 | 0.976 | 14.47 | 79 |
| `capacitor_step` | 11 | 0 | 0 | 10 | 3 | 0.986 | 0.993 | 1.86 | 5 |
| `unmodelled_load` | 12 | 1 | 0 | 13 | 4 | 0.963 | 0.975 | 6.86 | 96 |
| `lines_2_percent` | 0 | 0 | 0 | 2 | 2 | 0.983 | 0.963 | 1.01 | 8 |
| `lines_10_percent` | 10 | 0 | 0 | 14 | 2 | 0.984 | 0.864 | 1.08 | 13 |
| `generator_trip`, 4 s scans | 11 | 0 | 0 | 11 | 0 | 0.997 | 0.989 | 1.19 | 1 |
| `none`, 2 s flushes | 2 | 0 | 0 | 0 | 9 | 0.945 | 0.976 | 1.02 | 0 |
| `none`, deadbands | 0 | 0 | 0 | 0 | 20 | 0.435 | 0.997 | 5.85 | 0 |
| `noise_bursts`, 12 sigma | 8 | 0 | 0 | 9 | 8 | 0.953 | 0.987 | 2.39 | 100 |
| `misscaled_critical`, times 1,000 | 0 | 0 | 0 | 4 | 8 | 0.763 | 0.995 | 1.01 | 10 |
| The same, other seeds | 2 | 0 | 0 | 5 | 10 | 0.787 | 0.998 | 1.03 | 8 |
| `misscaled_critical_10` | 5 | 0 | 0 | 6 | 2 | 0.980 | 0.991 | 1.02 | 4 |
| `outage`, with two trips | 0 | 0 | 0 | 2 | 5 | 0.961 | 0.999 | 1.03 | 0 |

Every condition fails some target. Two fail differently from the independent feed:

- A critical sensor scaled by 1,000 seldom gave a false value. We guessed that the checker exempted it, and counted: only 1 of 20 instances had an
  exempt error. The estimator loses a fifth of the coverage instead. A factor of 10 is believed more often (5 of 20 false, 5 with exempt errors), so both are in the list.
- With 2 s flushes the coverage is 0.945, where the independent feed lost half of the voltages.

An instance took 0.9 CPU-seconds without errors and 2.3 in the rows above; the difference is the checker's solves for exemptions.

On a cluster, seed 1 of `field_small` had false values for 11.9 s, wrong breakers for 12.3 s and a coverage of 0.82 with that estimator, and violated no promise but P5.
The checks after a run take time in proportion to the errors, because each 0.5 s with errors needs a solve for its exemptions: 43 s for `field_small` and 363 s for
`field_activsg10k`, on a busy machine.
