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
