# The figures of release 0.2.0

They are the baseline of later entries. The checker of that release [could not find most false values](false-value-check.md), so its
"0 violations" say little about P5.

Figures are from a 32-core AMD EPYC virtual machine with one virtual disk, which ran nothing but the cluster, the simulated
gateways (5 to 7 cores) and the clients. There are three etcd members. Settings are the defaults, so loopback connections are
authenticated, but only etcd's use TLS. The seeds below were not used in development. [Benchmarking](../docs/benchmarking.md) defines each measure.

## The storm

```sh
gridtwin bench scenarios/storm.toml --seed 211 --output report.json
```

At commit `7905c91`, with all readings read back. The last column adds `--set cluster.tls=true`, as gateways on other machines need.

| Seed | 211 | 212 | 213 | Target | 211, TLS |
|---|---|---|---|---|---|
| Acknowledged within 1 s, % of 20M readings/s | 100 | 100 | 100 | 99.9 | 100 |
| Freshness p50, ms | 250 | 277 | 248 | | 309 |
| Freshness p99, ms | **369** | **719** | **381** | 250 | **493** |
| Breaker freshness p99, ms | **369** | **719** | **384** | 250 | **518** |
| Worst area p95, ms | 392 | **895** | 446 | 500 | **561** |
| Longest version gap, ms | 194 | 306 | 165 | 1,000 | 262 |
| Server cores | 15.2 | 15.8 | 15.4 | 16 | **17.0** |
| Server memory (largest node), GiB | 17.0 (1.3) | 16.8 (1.2) | 16.9 (1.3) | 24 (2) | 17.5 (1.3) |
| Error ratio (worst version) | 1.20 (1.27) | 1.13 (1.38) | 1.45 (2.19) | 1.5 | |
| Coverage, % | 99.95 | 99.89 | 99.89 | 99 | |
| Within 3 sigma, % | 99.88 | 99.70 | 99.87 | 99 | |
| Wrong breaker, s | 0.4 | 1.4 | 1.9 | 5 | 0.5 |
| What-if p95, s | 2.5 | **10.0** | 2.8 | 3 | 2.8 |
| History p95, s | **2.1** | 1.5 | 1.6 | 2 | **2.2** |
| Late reading reaches history, s | 1.1 | 2.0 | 1.1 | 5 | 1.6 |
| Error of past states with late readings, over that without | 0.96 | 0.94 | 0.97 | Under 1 | 0.95 |
| Bytes per compacted reading | 4.9 | | | 6 | |
| Promise violations | 0 | 0 | 0 | 0 | 0 |

- **The disk is at its limit.** Three replicas write about 350 MB/s, and this disk sustains 300 to 450 after a burst of 14 GB.
  With seed 212, storing and committing took up to 150 ms each near the end, probably for that reason.
- **No rate holds 250 ms** at 38,000 buses: a tenth of the storm's rate takes over 300 ms. Of the slowest samples' time with seed 211,
  120 ms are the as-of lag, 70 the wait for the next attempt, and 186 that attempt and its delivery.
  The [roofline](roofline.md) compares each stage with its bound, and these runs with earlier commits.
- **What-if p95** is the second slowest of 23 jobs, so it misses whenever a run draws two long cascades.
- With TLS, the simulator was 42 ms late at p99, which counts as freshness.
- Memory still grows by 1.3 to 2.1 GiB a minute in these 45 s, while caches fill. In a run of 450 s at 5M readings/s (commit `2b0f5e7`,
  seed 201, data in memory) it was level from about 200 s, except for etcd's 20 MiB a minute, until compaction began at 300 s. That took the cluster to 23.6 GiB;
  the limit of four compactors came later, and has not been measured. History p95 was **2.1 s** in that run, which stores ten times the
  event time, and what-if p95 1.9 s over 225 jobs.

## Accuracy with faulty telemetry and islands

38,000 buses at 2M readings/s, with `--skip-compaction` and a part of the readings read back. No run had a promise violation.

| Scenario | Seed | Error ratio | Coverage, % | Within 3 sigma, % | Wrong breaker, s | Corrupt sensors flagged, % |
|---|---|---|---|---|---|---|
| Target | | 1.5 | 99 | 99 | 5 | 95 |
| `bad_telemetry` | 221 | 1.05 | 99.88 | 99.54 | 2.1 | 99.8 |
| | 222 | 1.14 | 99.93 | 99.51 | 0.7 | 99.9 |
| | 223 | **1.65** | 99.76 | 99.70 | 2.4 | 99.9 |
| `islanding` | 201 | 0.93 | 100 | 99.42 | 0.3 | |
| | 203 | 1.00 | 100 | 99.08 | 0.4 | |
| | 224 | 0.91 | 100 | 99.68 | 0.8 | |

A replay of seed 223 showed no lasting error beyond its sigma; the miss is probably precision lost with quarantined gateways.
Under 0.01% of the good sensors were flagged (limit 0.1%). Seeds 201 and 203 ran at commit `8d1eb46`. The others ran at `edd0785`, two at a
time on a shared machine, with the data in memory. Of the other unseen seeds that were tried, two exposed faults that have been fixed since:
[`bad_telemetry` 213](bad-data.md#a-gateway-with-every-power-reversed) and `islanding` 202. In `bad_telemetry`, **a breaker's
operation can take seconds to show, or never show**, because it is unknown after a sequence gap until its gateway repeats it.

## Other scenarios

One run each on the disk, with `--skip-compaction`, between commits `2b0f5e7` and `dc2f275`.

| Scenario | Seed | Live readings/s | Freshness p50 / p99, ms | Result | Target |
|---|---|---|---|---|---|
| `normal` | 215 | 2M | 214 / **294** | Error ratio 1.02; 74% within 1 sigma; 11.9 cores | 1.05; 60 to 76% |
| `stall` | 214 | 20M | 264 / **705** | Longest gap 645 ms; error ratio 1.19 around the paused areas | 1,000 ms; 1.5 |
| `faults` | 214 | 20M | 258 / **651** | 21 faults: longest gap 594 ms; error ratio 1.26 in their areas | 1,000 ms; 1.5 |
| `reconnect` | 201 | 2M | 248 / **384** | Live again in 0.5 s; 300M replayed at 13.1M/s and read back; p99 1.15 times that without replay | 5 s; 5M/s; 1.25 |
| `reconnect` | 215 | 20M | | Replay at 6.6M/s; **p99 2,865 ms against 325 without, and a gap of 2.1 s** | 1.25; 1,000 ms |
| `what_if_burst` | 215 | 20M | | All 90 jobs answered, p95 61 s; p99 0.96 times that without the burst | 1.25 |
| `torn_snapshot` | 201 | 0.5M | 154 / 229 | 6,000 buses; five nodes killed; what-if p95 0.6 s | |
| `overload` | 201 | 80M | | One shard on one core accepted 18.2M/s, and 14.5M/s of 16M; largest node 0.8 GiB. No version met the coverage target. | Within 20% of the peak |

Only the second `reconnect` had a promise violation. The rows of `faults` and `reconnect` at 20M/s add
`--set traffic.readings_per_s=2e7 --set traffic.process_count=10`, and the latter `--set duration_s=60 --set backlog.start_s=15`.
[On separate machines](independent-fault-check.md#the-check-of-020), a power loss on one log machine left **about 2 s** without a
version that met the coverage target.

Figures for single components are with [the estimator](../docs/estimation.md#speed-on-one-core) (including the comparison with power-grid-model),
[files](../docs/models.md#speed), [history](../docs/history.md), [what-ifs](../docs/what-if.md), [the log](../docs/log.md) and [exports](subscriptions.md).

## Known violations

| Promise | Seen | Observation |
|---|---|---|
| P5 | 1 of 90 unreported operations on 1,000 buses, while a third of the gateways had been silent for 0.6 s | One version inferred three powers from readings before and after the operation, 17 MW from both true values. The next version was right. |
| P5 | 3 of 32 small unreported trips between silent gateways, from a flat start | A few values were over 5 sigma from the truth |
| P5 | Replays with many gateways over 1.5 s late | Versions mix moments, and their sigmas are too small |
| P12 | Replay beside the storm on one machine, in both quiet runs | Freshness p99 rose 1.9 and 8.8 times. The disk is probably saturated; it was not sampled. |
| P12 | A burst of 30 what-ifs on 24 one-core machines | Freshness p99 rose from 277 to 388 ms for 2 s |
| P12 | The [four-hour replay](../docs/scaling.md) on 337 servers | Freshness p99 rose from 0.6 to 1.7 s. One cause is fixed, and the run has not been repeated. |
