# Where the storm's time goes

The main job is one request, repeated: from a gateway's flush of a step to its display by a client. This entry has one table for each
state of the design, newest first, each from the full storm (38,000 buses, 6,000 gateways, 20 million readings a second, 90 clients).

## Method

```sh
bash benchmarks/live_path/prepare.sh "$PWD"
bash benchmarks/live_path/run.sh /dev/shm/run scenarios/storm.toml 9101
```

The machine has 32 virtual AMD EPYC cores and one virtual disk, and runs nothing else; the simulator shares it. The "machines" of a phase are
the processes that take part in it: 8 workers, 2 API nodes or 90 clients. *Host wait* is the time for which the virtual cores waited for the host in a run.

At each boundary between phases, a process records the wall time, its thread's CPU time, the part of that in the kernel, and its wait in the
scheduler's run queue (`/proc/thread-self/schedstat`). So a phase divides, without a remainder, into *computing*, *sending* (kernel time, which is
almost all socket calls), *searching* (the bad-data searches that fill a worker's pauses), *queued* (runnable, without a core) and *blocked* (asleep until a
message arrives). Workers have no disk: their disk time is the result shard's synchronous write, inside *blocked*, which the log nodes time themselves.

Completion times are medians over a run's versions, in ms after the version's as-of time. The use of time is the mean of the first 7 of the 8 workers.
The last column is the last worker's excess over the mean, by cause.

### The limit

| Part | ms | How it is counted |
|---|---|---|
| Wait for an as-of time | 0 | An attempt could start for the step itself |
| The neighbours' flushes | 100 | A step is only consistent once the gateways around it have reported, and each flushes every 100 ms. The workload fixes this |
| Their acknowledgement | 5 | Two synchronous writes in parallel (1.3 ms each, measured), two round trips, and a group commit's wait |
| Frames and loading | 8 | 175,000 sensors for each worker: about 3 MB, written, sent and read once, and about 20 operations for each sensor |
| Solve and labels | 20 | The arithmetic of one Gauss-Newton step and its variances for 4,750 buses, and 6 exchanges |
| Store, commit, delivery | 13 | Encoding; two synchronous writes in series (the part, etcd); five hops; a client's decoding |
| **Total** | **146** | The last three rows are estimates from the kernels' own times, not proofs |

## Before the redesign (`b71dd33`)

**p50 601, 651 and 589 ms, and p99 860, 1,008 and 950 ms, for a limit of 146: 4.1 and 6.5 times the limit.** Seeds 9101 to 9103; host wait 22, 27 and 4 s;
17.1 to 17.4 server cores; no violation. The table is of seed 9103.

| Phase | Half | 90% | Last | Last, in the slowest 1% | Computing | Sending | Searching | Queued | Blocked, and for what | The last one's excess |
|---|---|---|---|---|---|---|---|---|---|---|
| Lag, and the request | 126 | 133 | 136 | 215 | | | | | 120, for a timer | |
| Frames and loading | 176 | 200 | 207 | 332 | 29 | 1 | 1 | 13 | 5, for log nodes | queued 19, late start 10, work 5 |
| Topology and condensing | 234 | 244 | 249 | 390 | 15 | 1 | 9 | 12 | 24, for the last worker | queued 13, late start 3 |
| Merge tree | 285 | 295 | 297 | 453 | 13 | 1 | 7 | 10 | 19, for other workers' fronts | queued 9, work 2 |
| Review and labels | 356 | 372 | 375 | 601 | 32 | 1 | 4 | 19 | 11, for the last worker | queued 17 |
| Encoding and store | 386 | 408 | 414 | 664 | 15 | 1 | 1 | 8 | 4, for the result shard (disk: 1.3) | late start 14, queued 13, work 2 |
| Commit | | | 449 | 692 | | | | | 35, for etcd and the manifest's write | |
| API nodes | 454 | 457 | 458 | 706 | | | | | | |
| Clients | 472 | 493 | 497 | 776 | | | | | | |
| **A worker's sum** | | | | | **104 (41%)** | **5 (2%)** | **22 (9%)** | **62 (24%)** | **63 (25%)** | |

A step also waits for the next as-of time: 82 ms in the median sample, and 459 in the slowest 1%, since versions are 249 ms apart (440 at p99).

| Single requests, seeds 9101 to 9103 | Typical | Slowest |
|---|---|---|
| A batch's acknowledgement, ms | 26, 28, 26 | p99 108, 133, 113 |
| A synchronous write, ms | 1.3, 1.4, 1.3 | p99 10, 11, 25 |
| A what-if, s | | p95 16.5, 9.7, 24.3 |
| A past state, s | | p95 3.3, 3.3, 3.9 |

**Why the last were last: they had no core.** In every phase the last worker's excess is mostly time in the run queue (71 ms in all), and hardly more work (6 ms).
No worker is usually the last: the most frequent one is last in 28 of 168 versions. Servers and gateways use only 80% of the machine on average, but all workers, and then all
log nodes, wake at the same moment. The other workers' *blocked* time is the same delay, seen at the barriers.

### Pushed further (one run each)

| Load | p50 / p99, ms | Cores: servers, simulator | What changes |
|---|---|---|---|
| A normal day (`normal.toml`) | 325 / 483 | 14.1, 6.4 | Nobody is queued (1 ms), and an attempt still computes for 95 ms. Workers take 6 cores, because they run attempts back to back |
| `storm_poisson.toml` (host wait 55 s) | 1,103 / 2,726 | 15.5, 9.8 | The disk stalls (writes: p99 100 ms, at most 465), the lag rises to 930 ms, and workers are queued for 170 ms |
| The storm with TLS (host wait 8 s) | 4,807 / never | 17.4, 11.1 | **Collapse.** The simulator takes 3 more cores and the machine is full. Acknowledgements take 6 s at p99, the lag is at its limit of 1.6 s, searches take 150 ms of each attempt, and coverage is 85%. No violation |

### On separate machines

One machine could not answer this: *what does the storm need with TLS, when the simulator takes no core and no disk from the servers?* The smallest
cluster for it is the recommended one: nine 8-core virtual machines for the same 34 nodes, three for the gateways and one for the clients. Round trips take
2 ms or more, through a tunnel that uses the machines' own cores; processors differ by up to a factor of 2; chrony keeps the clocks together.

**p50 613 ms and p99 1,708 ms, on 23.1 server cores** (log nodes 12.1), with no violation. One run, seed 9103. The limit is about 165 ms here, with 19 more for hops.

| Phase | Half | 90% | Last | Last, in the slowest 1% | Computing | Sending | Searching | Queued | Blocked | The last one's excess |
|---|---|---|---|---|---|---|---|---|---|---|
| Lag, and the request | 174 | 177 | 180 | 1,121 | | | | | 170 | |
| Frames and loading | 219 | 238 | 247 | 1,227 | 31 | 2 | 1 | 2 | 9 | CPU time 18, late start 5, queued 3 |
| Topology and condensing | 271 | 275 | 278 | 1,265 | 17 | 1 | 7 | 1 | 24 | CPU time 6, late start 6 |
| Merge tree | 331 | 336 | 338 | 1,338 | 16 | 1 | 11 | 2 | 29 | blocked 8 |
| Review and labels | 381 | 388 | 390 | 1,405 | 34 | 1 | 4 | 2 | 14 | CPU time 7, queued 4 |
| Encoding and store | 413 | 420 | 428 | 1,463 | 16 | 1 | 2 | 1 | 9 (disk: 2.2) | CPU time 8, late start 7 |
| Commit | | | 486 | 1,528 | | | | | 58 | |
| Clients | 507 | 524 | 541 | 1,655 | | | | | | |

The guess was that free cores would remove a quarter of the time. They did remove the queueing (8 ms, from 62), but the median did not move: the tail went to
**a slower machine** (one worker is last in 62 of 175 versions, on a machine whose hypervisor withheld 23% of its CPU, and which also runs an API node, etcd and a what-if
node), the commit took 58 ms, and the lag was raised most of the time. The slowest 10% are the lag alone, at 830 to 940 ms: 11 of the 18 gateway processes
missed their schedule, by up to 830 ms at p99, so that figure is partly the simulator's. Log nodes that host a history scanner read up to 68 MB/s back from disk.

### What follows from it

1. Workers are busy, so they must get less to do: 104 ms of computing for a limit of about 30. That also halves the interval between versions.
2. Half of an attempt is waiting for a core, directly or at a barrier. Everything else on the machine must get cheaper, or yield: log nodes, etcd, what-ifs and history.
3. The rest is coordination: the wait for an as-of time, a lag that is a timer, and 85 ms from the last stored part to the last client.
4. The disk is not the cause on a good day, and is the whole tail on a bad one.
