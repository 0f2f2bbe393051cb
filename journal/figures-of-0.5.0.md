# Figures of release 0.5.0

Those that [the manual](../docs/performance.md) has replaced. Their server cores exclude N-1.

## The storm

```sh
gridtwin bench scenarios/storm.toml --seed 9411 --skip-compaction --skip-accuracy --read-back-fraction 0.02 --output report.json
```

The releases alternated, with the seeds 9411, 9412 and 9413, which were not used in development. 0.4.0 had the simulator's lower priority and cheaper generation of 0.5.0.
**The host disturbed the first two runs of 0.4.0 severely,** so only the third pair shows the size of the gain.

| | 0.4.0 (`0a40d80`) | 0.5.0 (`bd18215`) | Target |
|---|---|---|---|
| Host wait, s | 133, 160, 23 | 39, 2, 35 | |
| Freshness p50, ms | 1,103, 1,531, 645 | 256, 300, 253 | |
| Freshness p99, ms | **3,165, 5,153, 1,345** | **2,105, 3,000, 651** | 250 |
| Breaker freshness p99, ms | **3,261, 4,619, 1,386** | **2,105, 4,140, 664** | 250 |
| Worst area p95, ms | **4,182, never, 1,486** | **2,169, 4,308, 712** | 500 |
| Acknowledgement p99, ms | 513, 771, 156 | 451, 2,190, 167 | |
| Longest version gap, ms | **2,061, 4,057**, 652 | **1,072, 2,539**, 545 | 1,000 |
| Accepted readings, M/s | 19.8, 19.5, 20.0 | 19.8, 19.8, 20.0 | |
| Server cores | **15.5, 15.2, 16.4** | **14.6, 14.6, 15.2** | 12 |
| Server memory, GiB | 17.7, 18.2, 17.1 | 19.8, 20.1, 19.4 | 24 |
| What-if p95, s | **never, 53, 6.0** | **5.9, 6.0, 4.4** | 3 |
| History p95, s | **9.9, 12, 3.8** | **2.7, 5.7, 2.4** | 2 |
| Promise violations, without the checks of accuracy | 0, 0, 0 | 0, 0, 0 | 0 |

Three more storms of 0.5.0 (`b635e9d`) were traced and had every check, and none violated a promise or showed a false value.

| Seed | Host wait, s | Freshness p50 / p99, ms | Longest gap, ms | Server cores | Error ratio | Coverage; within 3 sigma, % | Wrong breaker, s |
|---|---|---|---|---|---|---|---|
| 7301 | 57 | 359 / **3,939** | **5,135** | **16.2** | **2.2** | 99.1; 99.7 | 2.5 |
| 7302 | 12 | 280 / **523** | 567 | **16.3** | 1.21 | 99.8; 99.6 | 0.5 |
| 7303 | 11 | 261 / **719** | 481 | **15.6** | 1.07 | 99.8; 99.7 | 0.8 |
| Target | | 250 at p99 | 1,000 | 12 | 1.5 | 99; 99 | 5 |

One run of the tag `baseline` (`159541b`), with seed 7303 and a host wait of 13 s, had a p50 of 1,658 ms and a p99 of **5,416 ms**, on **16.3** cores. It had its own simulator, at the servers' priority.

- In the untraced runs, log nodes take 7.2 to 7.4 cores, workers 3.7 to 4.0, what-ifs and history 1.0 to 1.1 each, etcd 0.8 and API nodes 0.6. N-1 takes 0.5 more, which is counted apart.
  [The journal](where-the-time-goes.md) divides freshness by phase and cause.

## Other loads

| Load | Commit, seed | Host wait, s | Freshness p50 / p99, ms | Longest gap, ms | Server cores |
|---|---|---|---|---|---|
| `storm_poisson.toml`, whose steps are not grouped | `aca5193`, 9414 | 30 | 408 / **2,190** | 975 | **15.7** |
| The storm with TLS, which fills the machine | `9098bd5`, 9408 | 49 | 1,457 / **2,348** | **1,223** | **15.6** |

| Interference in the storm (`9098bd5`, seed 9408) | p99 freshness without it, ms | With it, ms | Target (P12) |
|---|---|---|---|
| `what_if_burst.toml`: 90 what-ifs at once, of which **20 had no result** within 133 s | 291 | **726** | 25% more |
| `reconnect.toml` at the storm's rate for 50 s: a replay of 7.6M readings/s | 269 | **651** | 25% more |

In both runs the load comes in the second part, when the disk is most likely to throttle. 

On a cluster, `scenarios/field_*.toml` combine many faults at once. `field_pegase` (`b635e9d`, seed 2201, with every check) had a coverage of **94.5%**, an error ratio of 1.13 and a
freshness of 0.68 s at p50 and **never** at p99, on 5.8 cores. No breaker was wrong for over 3.7 s, but **one value was false for 1.3 s, which violates P5.** A run of `f56e2fb` with that seed had no violation.
