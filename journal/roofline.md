# What each stage of the storm needs, and what it takes

"Needs" is arithmetic from the workload: 20M readings/s of 10 bytes in 60,000 batches/s, three replicas, and the planned 20
versions/s. Bounds are estimates, at 10 GB/s of memory bandwidth per core, 5 microseconds per system call and 0.2 ms per hop.
Stage latencies are medians of one storm at commit `788ab31`, on a quiet 32-core AMD EPYC virtual machine with the data on
`/dev/shm`. That run made 9 versions/s. Figures with a link are from that entry, and from a busy shared machine.

| Stage | Needs | Bound | Takes |
|---|---|---|---|
| Receive | 200 MB/s decrypted; a read and a write per batch, 120,000 calls/s; 1 hop each way | 0.7 cores | [2.2 cores](gateway-port.md); acknowledgement in 20 ms, of which 10 wait for the group commit |
| Sync | 600 MB/s; 600 entries/s written three times, 1,800 calls/s | [0.5 cores](log-write-path.md) | [3.6 cores](log-write-path.md) with replication; more than [the disk sustains](baseline.md) |
| Replicate | 400 MB/s; 2 pushes and 4 statuses per entry, 7,200 calls/s; 2 hops | 0.2 cores, 0.4 ms | [4.6 ms](log-write-path.md) with the sync |
| Apply | 60M slot updates/s, one cache line each: 3.8 GB/s | 0.4 cores | [28 ns a reading](latest-value-table.md) on a serving replica, 10 to 15 on the others: about 1 core |
| Frame | 1.4M slots voted into 11 MB; a request per worker and shard, 2 hops | 3 ms on 4 shards | 27 ms |
| Sweeps | 520 Mflop, 270 MB; 3 hops up and 3 down | 7 ms on 8 workers | [83 ms of CPU](estimation-kernels.md) |
| Variances | Reused, and updated along changed paths; no further hop | Under 1 ms | [About 12 ms of CPU](estimation-kernels.md), 79 without reuse |
| Bad data, labels | 220 MB over three passes; a further round when a verdict crosses areas | 3 ms on 8 workers | [44 ms of CPU](estimation-kernels.md) |
| The whole solve | The three rows above | 10 ms | 86 ms |
| Store | About 400 kB in 8 parts, synced on two nodes; 4 hops | 2 ms | 40 ms |
| Commit | One compare-and-swap of 10 kB; 4 hops and a sync | 2 ms | 5 ms |
| Fan-out | 400 kB to 5 clients and 13 kB to 85: 3 MB, 90 writes; 2 hops | 2 ms | [18 ms](subscriptions.md); 0.4 cores |

## Where 331 ms of median freshness go

Medians do not add exactly.

| Part | ms |
|---|---|
| From the step to the as-of time of the first version that shows it | 58 |
| [The as-of time's lag](as-of-lag.md) | 120 |
| The attempt: frames, solve, store | 157 |
| Commit and fan-out | 23 |

The lag is fixed, and a step waits up to one version interval. A p99 of 250 ms therefore needs a p99 attempt of about 55 ms. The
attempt's bound is 15 ms, and it takes ten times that.

The largest gap is in the solve: 86 ms, where a replay of the same work with virtual clocks took 24 to 47. The stage includes
waiting for the slowest worker's frames, and the frame and storage work on the same event loop; these were not separated. The store takes 20 times its
bound, probably because parts queue behind gateway traffic on log nodes that are 70% busy. No stage is bound by arithmetic. The log nodes take 8.3
cores for a bound of about 2, and 5.8 on a normal day with a tenth of the bytes, so their cost is per batch and per entry.

## After the first round of changes

The same stages at commit `7905c91` (seed 211, on the disk), beside those above.

| Stage | Before | After | What changed it |
|---|---|---|---|
| Bytes written, MB/s | 650 | About 350 | [Packed batches](packed-batches.md) |
| Log nodes, cores | 8.3 | 7.2 | Packing, and [applying many batches in one loop](latest-value-table.md) |
| Frames, ms | 27 | 14 | The same |
| Solve, ms | 86 | 75 | [Fewer second rounds](bad-data.md), and [AVX-512](attempt-latency.md) |
| Store, ms | 40 | 16 | [A result shard](result-shard.md) |
| Commit, ms | 5 | 6 | Nothing; it now syncs to a real disk |

The solve is still the largest gap. The bound above assumed 270 MB an attempt at 10 GB/s on each of 8 workers, and no waiting.
[A timeline](attempt-latency.md) shows that a worker computes for 45 ms, and waits for the rest: for the slowest frames, at two barriers, and
for the top of the merge tree. With the lag at 120 ms, 250 ms needs two consecutive attempts within 110 ms; they take about 220.

Freshness p50 / p99 in alternating runs on the quiet machine. The older commits ran with their data in memory, because this disk cannot hold
their storm, so the comparison favours them.

| Seed | 211 | 212 | 213 | 201 |
|---|---|---|---|---|
| `7905c91`, on the disk | 250 / 369 | 277 / 719 | 248 / 381 | |
| Release 0.1.0, `bbf3532` | 396 / 651 (the host took half a core) | 285 / 455 | 288 / 437 | |
| Tag `baseline` (one run, not alternated) | | | | 315 / 523 |

By the worst of three runs, p99 did not improve. The medians did, and so did what-if p95 (9 to 26 s before) and history p95 (2.2 to 5.9 s).

## The estimator's attempt in 0.5.0

For one of 8 workers in a replay of the storm, without searches, frames and encoding. It takes 32 to 40 ms, depending on the machine's load; the parts are a profile's shares of 32.
[stage-kernels](stage-kernels.md) counts the operations, and [tiled-fronts](tiled-fronts.md) the bytes.

| Part | Needs | Bound, ms | Takes, ms |
|---|---|---|---|
| Merge tree | 125 Mflop at 35 Gflop/s; 10 MB | 3.6 | 6.2 |
| Areas' equations and sparse solves | For each area 23,000 block products; 20 MB | 3.0 | 6.2 |
| Passes over rows, ends and buses | 45 MB at 10.5 GB/s | 4.3 | 11.5 |
| Python, NumPy and `malloc` | | 0 | 8.1 |
| **Total** | | **10.9** | **32** |

The slowest worker takes 5 ms more, and the critical path another 5, without the time of messages.

## Scheduling and publication in 0.5.0

Medians of the versions that show a step, for the last node, in ms; one run each at full size. The limits are those of [where-the-time-goes](where-the-time-goes.md#the-limit).

| Stage | Limit | A normal day (`e70ebad4`, seed 9404) | The storm (`5b6edb1b`, seed 9406) |
|---|---|---|---|
| The last flush is sent | 100 | 100 | 99 |
| It is visible | 5 | 16 | 31 |
| Frames and loading | 8 | 15 | 20 |
| Solve and labels | 20 | 47 | 65 |
| Encoding and store | 13, with the next three | 14 | 17 |
| Commit | | 16 | 21 |
| The API nodes' last write | | 7 | 13 |
| The last client | | 27 | 33 |
| **Sum** | **146** | **242** | **299** |
| Freshness p50 / p99 | | 183 / 258 | 239 / 429 |

Publication is five to six times its limit, and two fifths of it is the benchmark's 30 clients in each process. [No single change](tail-amplifiers.md#5-what-was-not-built) that was examined removes more than 8 ms.
