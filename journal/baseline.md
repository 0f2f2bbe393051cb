# The baseline

The tag `baseline` is commit `159541b8a91e1dff7671e5f2c8d4be8f404f8e8c`, the first on which the whole storm was measured on a
quiet machine. Speed claims are measured against it. [Performance](../docs/performance.md) has the machine, the command and
the current figures.

## The storm, with the data on the disk

| Seed | 101 | 102 | 103 |
|---|---|---|---|
| Freshness p50 / p99, ms | 2,620 / 4,855 | 651 / 5,924 | 2,396 / 4,952 |
| Samples that never showed, of about 19,000 | 54 | 40 | 78 |
| Time until the collapse, s | 15 | 34 | 15 |
| Acknowledged within 1 s, % | 63 | 85 | 64 |
| Longest version gap, ms | 4,078 | 5,949 | 3,284 |
| Server cores | 16.8 | 16.1 | 16.5 |
| Server memory, GiB | 17.2 | 16.8 | 17.2 |
| Error ratio | 43 | 25 | 34 |
| Coverage / within 3 sigma, % | 99.3 / 99.3 | 99.9 / 99.5 | 95.3 / 99.3 |
| Wrong breaker, s | 4.4 | 4.1 | 4.9 |
| What-if p95 / history p95, s | 23 / 11 | 29 / 7.5 | 71 / 12 |
| Violations | 6 of P3 | 12 of P3, 3 of P11 | 0 |

In each run, the breaker p99 and the worst area's p95 were steps that never showed. `stall.toml` (seed 101) collapsed after
23 s, with a gap of 3,989 ms, an error ratio of 2.4 and one violation of P11.

## The collapse was the disk

Each run held 0.3 to 1 s for a while, and then rose to 4 or 5 s. History queries and what-ifs were not the
cause, because `stall.toml` has none. The commit's p99 rose to 1 s along with the acknowledgements, and etcd shares only the
machine with the log. Three runs at commit `788ab31` settled it:

| Run | Result |
|---|---|
| The storm, sampling the disk | 650 MB/s at 1 to 2 ms a write; from the collapse on, 300 to 370 MB/s at up to 61 ms |
| Twelve `dd` processes with `oflag=direct,dsync` | 1,500 MB/s for 9 s, then 450 MB/s |
| The storm on `/dev/shm` | No collapse; freshness p99 483 ms |

The log's own benchmark ran for 5 to 7 s, inside the burst, and so could not show this. The collapse explains the error
ratios of seeds 102 and 103, but not that of seed 101, which was still 33 on `/dev/shm`.

## The storm, with the data in memory

These runs on `/dev/shm` alternated with those of commit `5dc7953` in [performance](../docs/performance.md).

| Seed | 101 | 102 | 103 |
|---|---|---|---|
| Freshness p50 / p99, ms | 351 / 539 | 294 / 469 | 297 / 425 |
| Breaker p99 / worst area p95, ms | 523 / 940 | 478 / 572 | 446 / 756 |
| Server cores | 18.0 | 15.7 | 16.2 |
| Server memory, GiB | 16.2 | 16.8 | 16.8 |
| Error ratio | 38 | 1.17 | 1.05 |
| What-if p95 / history p95, s | 6.9 / 4.4 | 17 / 3.3 | 30 / 2.7 |
| Violations | 0 | 1 of P11 | 0 |

The later commit's p99 was lower in each pair, but the host was busier during the baseline's first run, and the other two
pairs differ by 57 and 5 ms, which is less than the baseline's own range. Their cores are the same. So there is no clear gain in speed. The
error ratio with seed 101 fell to 1.06; both the estimator and the checker changed in between.

## Before the baseline

At commit `dc5423d`, three runs of `normal.toml` with seed 1 had a freshness p99 of 366 ms, 345 ms and "never": the third did not
recover from a diverged start. They took 11.3 to 11.7 cores and 10.8 GiB, with an error ratio of 0.99. The median stages were
16 ms for frames, 70 for the solve, 20 for the store and 6 for the commit.
