# The storm in releases 0.3.0 and 0.4.0

These figures were published with 0.4.0. They are from a 32-core AMD EPYC virtual machine with one virtual disk and default settings, and the simulated
gateways had the servers' priority. [The comparison with 0.5.0](overload-feedback.md#the-releases-comparison) measured 0.4.0 again, with other seeds.

## The storm

```sh
gridtwin bench scenarios/storm.toml --seed 4101 --skip-compaction --read-back-fraction 0.02 --output report.json
```

Three runs of each release, alternating on an otherwise idle machine, with a seed that was not used in development. The host disturbed the first pair.

| | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| Cores withheld by the host | 5.5, 0.0, 0.0 | 1.2, 0.1, 0.0 | |
| Freshness p50, ms | 904, 312, 420 | 550, 359, 355 | |
| Freshness p99, ms | **1,906, 474, 2,543** | **1,029, 534, 1,170** | 250 |
| Breaker freshness p99, ms | **1,906, 500, 2,543** | **1,114, 518, 1,206** | 250 |
| Worst area p95, ms | **3,000, 664, 2,952** | **1,206, 566, 1,531** | 500 |
| Longest version gap, ms | 987, 309, **2,026** | 575, 348, 619 | 1,000 |
| Server cores | **15.4, 17.1, 17.1** | **17.1, 17.9, 17.8** | 12 |
| Server memory, GiB | 15.8, 15.0, 16.0 | 16.3, 16.1, 16.5 | 24 |
| Error ratio | 1.12, 1.12, 1.11 | 1.11, 1.15, 1.18 | 1.5 |
| Coverage, % | 99.95, 99.96, 99.89 | 99.96, 99.96, 99.96 | 99 |
| Within 3 sigma, % | 99.6, 99.8, 99.6 | 99.7, 99.7, 99.7 | 99 |
| Wrong breaker, s | 2.0, 0.5, 2.9 | 1.0, 0.6, 1.3 | 5 |
| Longest false value, s | 0.21, 0.12, 0.13 | 0.28, 0.17, 0.32 | 1 |
| What-if p95, s | **9.5, 3.4, 4.7** | **8.9, 4.5, 8.3** | 3 |
| History p95, s | **3.6**, 1.2, **3.0** | **3.0**, 1.6, **2.7** | 2 |
| Promise violations | 0 | 0 | 0 |

- **The fixes of 0.4.0 cost about 4% more cores**, of which what-ifs take over half. Freshness varies more between runs than between the releases.
- Log nodes take 8.3 cores and workers 5.3. On a normal day (`normal`, 0.3.0, one disturbed run), p99 was **539 ms** on **14.8** cores, for targets of 250 and 8.
- **The disk is at its limit.** The storm writes about 300 MB/s, and this disk sustains 300 to 450 after a burst of 14 GB.
- **No rate holds 250 ms** at 38,000 buses, and 120 ms of each sample are the as-of lag.
- **What-if p95** is the second slowest of 23 jobs, so it misses whenever a run draws two long cascades.
