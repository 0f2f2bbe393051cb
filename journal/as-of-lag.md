# How far the as-of time trails the clock

## Problem

Gateways flush every 100 ms at different phases. A frame taken at the present therefore holds, for up to 100 ms after
a step, new readings from some gateways and old ones from their neighbours. The kernel prototype measured 132 wrong
values per trip for such a mix, and 69% of the area unknown when older readings were discounted instead. With about 50
steps per second somewhere in the grid, one of the two would happen in every version.

## Options

1. **As-of time = clock - (flush interval + acknowledgement time), 120 ms.** Frames are complete, as with a watermark in
   stream processing. It takes almost half of the 250 ms freshness target.
2. **A shorter lag**, leaving the estimator to discount readings of gateways that have not reported yet.

A tenth-size storm, both runs at the same time on a busy shared machine, so the tails are noise:

| `as_of_lag_ms` | Freshness p50 / p90 / p99, ms | Step to as-of time p50 / p99, ms | `error_ratio` (worst version) |
|---|---|---|---|
| 120 | 220 / 306 / 651 | 29 / 174 | 1.19 (1.32) |
| 50 | 190 / 297 / 677 | 45 / 338 | 1.81 (3.17) |

The guess was that 70 ms less lag would be 70 ms less latency. The median gained 30 ms and the 90th percentile 9 ms: a
step does not show until its own gateway has flushed, and then often not until the neighbours have. Accuracy missed its
limit of 1.5. The lag stays at 120 ms.

## Gateways that are later than the lag

A starved `islanding.toml` had an error ratio of 112. Replays showed that slow versions alone do little harm and late gateways
much: a frame then mixes moments, and one bus shown live after its trip is enough for such a ratio.

| Option | Result |
|---|---|
| Withhold all values of a late gateway | Not built. A log node's failover makes 8% of the gateways late, which would miss the coverage target for that time. |
| Withhold its voltages and positions once newer readings contradict it | Built (`estimation/silence.py`) |
| Wait in each attempt for late gateways | Not built. Nothing distinguishes the start of an outage from lateness, so every outage would stop all versions. |
| **Raise the lag while gateways that keep reporting are late** | Built (`versions/lateness.py`). A gateway that has advanced since the last attempt has shown that it is late and not silent. |

2,000 buses, four breaker operations per second, eight groups of gateways with exponentially distributed lateness, version gaps
and cancellations. Means of four replays each; the third row's lag was limited to 2 s:

| Mean lateness | 0.3 s | | 1.2 s | | |
|---|---|---|---|---|---|
| | Versions with an RMS voltage error over 0.001 | Median RMS power error, MW | Such versions | Power error | Unknown |
| Before | 23% | 0.32 | 68% | 1.65 | 21% |
| Withholding | 19% | 0.31 | 23% | 1.67 | 22% |
| Also the extra lag | 6% | 0.14 | 7% | 0.53 | 6% |

With punctual gateways the power error is 0.13 MW. The extra lag starts only when half of the attempts of 2 s had over 3% late
gateways, so a failover or one slow clock costs no freshness. At full size, with 0.4 s of mean lateness and 1.6 versions/s, a version gap outlasted the extra lag, and the next
version had an error ratio of 12. The lag now ends only after punctual attempts, and up to two attempts in a row are discarded if
over 20% of the gateways were late; the worst of that replay's compared versions then had 1.36. Other versions before the lag
rises, and lateness beyond the limit of 1.5 s, still mix moments. Their labels hold, because no reading is over 5 s old, but their sigmas are too small.

## A shorter lag, again

A quarter-size storm was replayed in virtual time, about 800 versions 50 ms apart, with batches arriving 5 to 25 ms after their
flush. Step times include 50 ms for the attempt, whatever its rounds:

| Lag, ms | Load steps p50 / p99, ms | Steps that miss their first version | Attempts with several rounds | Versions with a dead bus shown live, or the reverse |
|---|---|---|---|---|
| 120 | 145 / 210 | 0 | 8% | 0 |
| 90 | 121 / 195 | 8% | 13% | 0 |
| 60 | 100 / 150 | 31% | 24% | 4 |

A lag of 60 ms gains the whole 60 ms, before the cost of its extra rounds. But no estimator can make it safe. A trip of a radial
branch inside a gateway that has not flushed leaves no trace, and one such bus gives its version an error ratio of over 10. With
the full storm's operations that is about 1% of the versions. At 90 ms the same can happen, a third as often by calculation.
Inflating the variances of gateways that have not flushed would remove rounds but not that, so it was not built.

Starting an attempt exactly one lag after each event would take the version interval out of the freshness, with complete
frames. It was not built either: with random events the next one falls inside the running attempt 18% of the time, so p99 would
gain only about 35 ms.
