# Figures from before release 0.5.0

These stood in the manual while 0.5.0 was developed. Each names its commit or release; "0.5.0" means a commit before that release. The machine is that of
[the current figures](../docs/performance.md). The overload and isolation runs are of releases up to 0.4.0, and were not repeated.

## The storm

```sh
bash benchmarks/live_path/run.sh /dev/shm/run scenarios/storm.toml 9201
```

The releases alternated on an otherwise idle machine, with the seeds 9201, 9202 and 9203, which were not used in development. Both had the
simulator's priority and cheaper generation of 0.5.0. *Host wait* is the time for which the virtual CPUs waited for the host during the whole command.
**The host disturbed the first run of 0.5.0 most, and the last two of 0.4.0 more than their partners,** so the pairs show a gain, but not its size.

| | 0.4.0 (`0a40d80`) | 0.5.0 (`42c40c7`) | Target |
|---|---|---|---|
| Host wait, s | 15, 54, 48 | 187, 35, 7 | |
| Freshness p50, ms | 756, 1,293, 786 | 1,218, 359, 291 | |
| Freshness p99, ms | **1,332, 3,326, 2,952** | **1,868, 835, 613** | 250 |
| Breaker freshness p99, ms | **1,293, 3,165, 2,594** | **2,809, 826, 626** | 250 |
| Worst area p95, ms | **2,003, 5,693, 3,748** | **2,865, 904, 835** | 500 |
| Longest version gap, ms | 930, **4,166, 2,651** | 932, 471, 493 | 1,000 |
| Accepted readings, M/s | 19.7, 19.9, 20.0 | 19.7, 19.8, 20.0 | |
| Server cores | **16.6, 16.3, 16.7** | **15.6, 16.9, 17.3** | 12 |
| Server memory, GiB | 17.1, 18.0, 17.9 | 19.5, 19.5, 19.5 | 24 |
| Error ratio | 1.11, **1.98**, 1.37 | **52**, 1.30, 1.17 | 1.5 |
| Coverage, % | 99.4, **97.5**, 99.5 | 99.95, 99.2, 99.9 | 99 |
| Within 3 sigma, % | 99.1, 99.8, 99.9 | 99.4, 99.7, 99.8 | 99 |
| Wrong breaker, s | 1.4, 3.2, 3.1 | 2.9, 1.0, 0.7 | 5 |
| Longest false value, s | 0.53, 0.67, 0.43 | 0, 0, 0 | 1 |
| What-if p95, s | **7.2, 19, never** | **10, 20, never** | 3 |
| History p95, s | **4.4, 8.1, 6.2** | **6.0, 2.8, 2.3** | 2 |
| Promise violations | 0, 0, 0 | 0, 0, 0 | 0 |

*Never* means that the sample at that percentile got no answer. A version gap counts only versions that meet the coverage target.
The error ratio of 52 is the quadratic mean of five versions, whose median was 1.10.

The latest code (`6cc7e63`) has no valid comparison with 0.4.0: the host disturbed five of six alternating runs severely. Two runs of 0.4.0 gave no report in 280 s,
and the third had a p50 of 1,414 ms and 3 violations, with a host wait of 785 s.

| Seed | Host wait, s | Freshness p50 / p99, ms | Server cores | Coverage, % | Error ratio | What-if, history p95, s | Violations |
|---|---|---|---|---|---|---|---|
| 9311 | 492 | 1,182 / **never** | **14.8** | **80.2** | **34** | **never** | **12**; those listed are unanswered flushes (P3), with disk stalls of 2.5 s |
| 9312 | 530 | 3,674 / **never** | **13.9** | **98.1** | **4.9** | **never** | 0 |
| 9313 | 0.5 | 232 / **416** | **15.2** | 99.6 | 1.06 | **4.1**, 2.0 | 0 |

| Other loads, one run each | Commit | Host wait, s | Freshness p50 / p99, ms | Server cores |
|---|---|---|---|---|
| `storm_poisson.toml`, whose steps are not grouped | `5ae1694` | 2 | 437 / **756** | **16.3** |
| `normal.toml` | `5ae1694` | 2 | 194 / **266** | **9.3** |
| The storm with TLS, which saturates the simulator's ten processes | `553eb28` | 7 | 1,359 / **3,000** | **17.0** |
| `storm_core_limit.toml`, which recovers in 7 s | `553eb28` | 1 | 442 / **2,023** | **14.6** |
| `storm_substations.toml`, in which what-ifs took **10.5 s** at p95, past states got no answer, and a history node took **2.05 GiB** | `5b6edb1` | 3 | 786 / **2,257** | **17.8** |

- In the last two storms of 0.5.0, log nodes take 8.4 to 8.5 cores, workers 3.8 to 4.1, what-ifs 1.9 to 2.1, history 1.0 to 1.1, etcd 0.8 and API nodes 0.7.
  [The journal](where-the-time-goes.md) divides freshness by phase and cause.
- **The storm has no margin on this machine**, where the simulator takes another 7 cores. On a slow host the simulator falls seconds behind, and coverage drops.
- **The disk is at its limit.** The storm writes about 310 MB/s, and this disk sustains 300 to 450 after a burst of 14 GB. A stall raises p99 to seconds.

## Overload

`scenarios/overload.toml --seed 8101` offers 80 million readings a second to one shard on one core. In one run of `9ad4361`, with the storm's options and on its
slower machine, the shard accepted 5.5 million a second, on 4.1 server cores in all. No promise was violated, and the largest node had 0.8 GiB.
Freshness was 6.5 s at p50 and **never** at p99, coverage **38.5%**, and the error ratio **19**.

## Failover

The first 56 s of `scenarios/faults.toml` cut off, pause and kill a log node, a worker and the sequencer in turn, at 38,000 buses and 5 million readings a second.
Three alternating runs of each release used `--seed 4102 --skip-compaction --skip-accuracy --read-back-fraction 0.005`. The host disturbed the first pair.

| | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| Longest version gap, ms | **1,491**, 603, 577 | 740, 518, 964 | 1,000 |
| Freshness p99, ms | **572, 561, 513** | **1,060, 619, 741** | 250 |
| Server cores | **16.2, 16.6, 15.0** | **16.8, 16.8, 17.2** | 12 |
| What-if p95, s | **3.9, 6.9, 5.0** | **12.0, 8.8, 11.1** | 3 |
| History p95, s | **3.8, 3.1, 3.1** | **8.1, 4.6, 4.4** | 2 |
| Promise violations | 0 | 0 | 0 |

A failover takes about as long in both. **During faults, 0.4.0 is less fresh, and its what-ifs and history are slower.**

## Field conditions on a cluster

On a cluster, `scenarios/field_*.toml` combine many faults at once. These are single runs of 0.3.0 with seed 2201. The first three ran at the same time, and so did the next two.

| Scenario | `field_small` | `field_radial` | `field_parameters` | `field_activsg10k` | `field_pegase` | `field_storm` | Target |
|---|---|---|---|---|---|---|---|
| Longest false value, s | 0.5 | **7.2** | **2.0** | **1.1** | **3.3** | **5.4** | 1 |
| Share of false values | **1e-4** | **2e-4** | **7e-5** | **7e-5** | **9e-5** | **3e-5** | 1e-5 |
| Wrong breaker, s | **10.6** | 2.1 | 1.5 | 1.6 | **11.6** | **14.1** | 5 |
| Wrong energization, s | 3.4 | **12.2** | 0.3 | **5.5** | 3.7 | 3.5 | 5 |
| False values in past states | **1** | **2** | 0 | 0 | 0 | **4** | 0 |
| Coverage, % | **96.4** | **96.2** | **94.2** | **89.6** | **73.7** | **55.1** | 99 |
| Within 3 sigma, % | 99.3 | 99.1 | 99.6 | 99.4 | 99.6 | 99.8 | 99 |
| Error ratio | **16** | **74** | 0.8 | **19** | **3.8** | 1.5 | 1.5 |
| Freshness p50, s | 0.5 | 0.3 | 0.5 | 0.7 | 1.0 | 1.1 | |
| History p95, s | 1.2 | 0.7 | 1.8 | 1.1 | 1.8 | **2.5** | 2 |

- **On large grids the searches fall behind, and what they could refute is withheld.** With seed 7 on a busy machine, 12 workers instead of 4 raised
  the coverage of `field_pegase` from 71 to 86%, and did not shorten its false values.
- **The error ratio** is mostly that of buses which have just lost or regained supply, before a scan or a flush reports it. The reference is told the topology.

One run of `field_pegase` on 0.5.0 (`553eb28`, seed 2201, the storm's options) had a coverage of **93.7%**, an error ratio of **2.2**, and a
freshness of 0.69 s at p50 and **never** at p99, on 5.6 cores. Its report counts **12 violations of P5**: a wrong position lasted 5.9 s
([causes](lasting-faults.md)).

## Isolation

| Load | p99 freshness without it, ms | With it, ms | Method |
|---|---|---|---|
| One gateway, at the most that it can send | 248, 239, 232 | 243, 243, 239 | `python -m benchmarks.isolation scenarios/isolation.toml`, at 4,000 buses |
| One viewer | The same | 236, 246, 241 | The same |
| One operator | 234, 227, 212 | 223, 214, 210 | The same, in a later series |
| Replay of 9.6M readings/s beside the storm | 404 | 503 | [One run](disk-budget.md) |
