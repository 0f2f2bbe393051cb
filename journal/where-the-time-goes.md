# Where the storm's time goes

The storm is one request, repeated: from a gateway's flush of a step to its display by a client. This entry has one table for each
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

## After the speed work of 0.6.0 (`abdad3b9`)

**The plain storm did not get faster or cheaper:** the two undisturbed pairs with 0.5.0 had a p99 of 359 and 321 ms before and 381 and 331 after, on 14.9 and 13.8 cores before and 14.4 and 13.9 after, N-1 included.
What changed are the hard cases: [a stalled replica](stalled-disks.md), [a burst of what-ifs](what-if-bursts.md), [a replay](admission-control.md), [a blackout](bugs/X501-blackout-shown-late.md) and [memory](node-breaker-memory.md).
Single pairs on the quiet machine, as p50 / p99 in ms:

| Load, seed | Before | After |
|---|---|---|
| The storm with TLS, 62007, traced | 572 / 2,212 (`9e68dd53`) | 381 / 1,136 (`e60f5057`) |
| `storm_poisson.toml`, 62010 | 338 / 1,400 (0.5.0) | 328 / 572 (`af351297`) |
| `reconnect.toml`, 62009: p99 without and with the replay; its rate | 277, 4,019; 10.0M/s (0.5.0, host wait 19 s) | 277, 341; 7.3M/s (`af351297`, 1 s) |

Halfway, three traced pairs of the plain storm (seeds 62004 to 62006) gave 2,257 / 7,827 (host wait 425 s), 243 / 566 and 256 / 534 for `9e68dd53`, and 256 / 518, 239 / 469 and 264 / 931 for `e60f5057`.

Seed 62014, traced, on another machine, whose host withheld 0.6 cores: p50 223 and p99 392 ms, or 1.5 and 2.7 times the limit. The tracer takes about 0.25 cores of the log nodes, and took 0.65 in the tables below this one.

| Phase | Half | 90% | Last | Last, at p99 | Computing | Sending | Searching | Queued | Blocked | The last one's excess |
|---|---|---|---|---|---|---|---|---|---|---|
| Lag, and the request | 133 | 134 | 135 | 166 | | | | | | |
| Frames and loading | 169 | 175 | 176 | 252 | 20 | 1 | 2 | 5 | 18 | CPU time 3, blocked 3 |
| Condensing | 185 | 187 | 188 | 278 | 8 | 0 | 1 | 2 | 7 | queued 2 |
| Merge tree | 200 | 201 | 202 | 298 | 7 | 0 | 1 | 1 | 6 | CPU time 1, queued 1 |
| Labels | 224 | 228 | 230 | 339 | 19 | 1 | 1 | 2 | 3 | queued 4, CPU time 2 |
| Store | 241 | 245 | 246 | 359 | 7 | 0 | 1 | 1 | 6 | late start 5 |
| Commit | | | 262 | 382 | | | | | | |
| Clients | 275 | 282 | 284 | 424 | | | | | | |

| Samples, mean ms | Total | As-of | Lag | Request | Frames | Condense | Tree | Labels | Store | Commit | Delivery | A later version |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 40 to 60% | 222 | -40 | 77 | 6 | 71 | 13 | 13 | 29 | 15 | 19 | 16 | 2 |
| 90 to 99% | 334 | -36 | 78 | 7 | 123 | 24 | 20 | 46 | 25 | 23 | 20 | 3 |
| Slowest 1% | 452 | -22 | 76 | 3 | 143 | 28 | 21 | 34 | 31 | 33 | 23 | 82 |

### What stands in the way

1. **The median leaves 50 ms for the tail,** and the tail is 110. Half of the median is the wait for [the last flush](last-flush.md), which the workload fixes.
2. **Slow versions wait for cores, in every phase.** In the six slowest, workers were queued for 45 to 143 ms, against 16 at the median, while no synchronous write took over 29 ms. Servers and simulator use 23 of 32 cores, in bursts.
3. **The log nodes' CPU time is system calls and messages,** about 3.2 of 6.6 cores, so [halving the kernels](log-kernels.md) did not show. Twelve cores need fewer calls for each batch, or fewer entries.
4. **A shared disk near its limit still stalls versions:** the storm writes 300 MB/s as before, and a version still has two rounds of syncs in series.
5. **[Searches](search-capacity.md) have a flat profile,** so they became only 13% cheaper.

## With the bug fixes of 0.6.0, before its speed work (`9e68dd53`)

Seeds 62001 to 62003, without the checks of accuracy, at host waits of 12, 3 and 9 s: **p50 246, 234 and 227 ms, and p99 388, 384 and 412, on 15.4, 15.4 and 15.1 cores** without N-1.
That is 1.6 and 2.7 times the limit, and [the same as 0.5.0](cost-of-the-fixes.md#the-storm-again-traced). Seed 62002:

| Phase | Half | 90% | Last | Last, at p99 | Computing | Sending | Searching | Queued | Blocked | The last one's excess |
|---|---|---|---|---|---|---|---|---|---|---|
| Lag, and the request | 135 | 137 | 138 | 199 | | | | | | |
| Frames and loading | 172 | 178 | 181 | 261 | 19 | 1 | 2 | 4 | 21 | blocked 5, CPU time 3 |
| Condensing | 188 | 190 | 192 | 278 | 7 | 0 | 1 | 1 | 7 | queued 2 |
| Merge tree | 206 | 208 | 209 | 296 | 8 | 0 | 1 | 1 | 7 | CPU time 2 |
| Labels | 230 | 233 | 235 | 345 | 18 | 1 | 0 | 2 | 4 | CPU time 3, queued 3 |
| Store | 247 | 253 | 255 | 371 | 8 | 0 | 1 | 1 | 8 | late start 4 |
| Commit | | | 274 | 399 | | | | | | |
| Clients | 289 | 299 | 300 | 436 | | | | | | |

| Samples, mean ms | Total | As-of | Lag | Request | Frames | Condense | Tree | Labels | Store | Commit | Delivery |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 40 to 60% | 233 | -45 | 77 | 7 | 74 | 11 | 17 | 28 | 19 | 22 | 20 |
| Slowest 1%, seed 62001 | 424 | -39 | 83 | 3 | 104 | 17 | 20 | 31 | 64 | 103 | 27 |
| Seed 62002 | 405 | -19 | 75 | 6 | 135 | 15 | 20 | 52 | 37 | 41 | 30 |
| Seed 62003 | 438 | -23 | 199 | 12 | 85 | 14 | 22 | 38 | 15 | 27 | 32 |

No worker is usually the last, and the last is at most 10 ms behind the first half. So the tail is not a slow worker: it is whole versions, delayed in a different step in each run.
Each of those steps (store and commit, frames, the lag) waits for synchronous writes, which take 1.6 ms at the median and 16 to 26 at p99.
Log nodes take 7.7 cores, workers 4.0, what-if nodes 1.2, history nodes 1.0, etcd 0.8 and API nodes 0.5.

## In release 0.5.0 (`5b6edb1` and neighbours)

Mean ms of the samples between the given percentiles, one run each. *As-of* is the wait from the step for an as-of time, which is negative when the step itself starts the attempt.

| Run, host wait | Samples | Total | As-of | Lag | Request | Frames | Load | Condense | Tree | Labels | Store | Commit | Delivery |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Normal day, `e70ebad`, 0.4 s | 40 to 60% | 182 | -51 | 75 | 3 | 58 | 0 | 10 | 19 | 20 | 14 | 14 | 17 |
| Storm, `5b6edb1`, 5 s | 40 to 60% | 238 | -44 | 77 | 8 | 72 | 0 | 13 | 24 | 26 | 19 | 20 | 19 |
| | 99 to 100% | 461 | -21 | 88 | 7 | 128 | 6 | 44 | 31 | 73 | 45 | 22 | 22 |
| Storm with a disk stall, `e70ebad`, 2 s | 99 to 100% | 1,759 | -22 | 206 | 7 | 204 | 12 | 15 | 35 | 27 | 521 | 679 | 28 |
| Poisson storm, `66007f9`, 5 s | 40 to 60% | 534 | 69 | 162 | 22 | 97 | 1 | 25 | 38 | 41 | 32 | 27 | 18 |
| Substations, `f56e2fb`, 4 s | 40 to 60% | 644 | -15 | 167 | 31 | 185 | 4 | 24 | 41 | 49 | 77 | 37 | 38 |
| Storm with TLS, `9098bd5`, 49 s | 40 to 60% | 1,448 | 151 | 498 | 34 | 348 | 7 | 44 | 73 | 112 | 73 | 43 | 58 |

- The best storm had p50 239 and p99 429 ms. Even a normal day has a p99 of 258, so 250 in a storm needs a shorter path, not only more cores: lag and frames, mostly the wait for the last flush, are 133 ms of the median.
- A p99 of seconds is the disk: store and commit wait for syncs on the disk that takes the readings.
- With TLS the machine is full. Log nodes wait for 7 cores' worth of CPU, a writer's round takes 50 to 70 ms instead of 8, gateways resend, and they never gather at one writer.
  We first blamed the simulator's ten processes; with sixteen it kept its schedule (29 ms at p99) and freshness did not move.

## After column tables, fused frames and overlapping steps (`553eb28`)

**p50 264 ms and p99 544 ms, for a limit of 146: 1.8 and 3.7 times the limit.** One run, seed 9302, host wait 7 s, 16.2 server cores, no violation. The same seed had 351 / 826 at `5ae1694`.
With [gateways that stay at their writer](one-writer.md#bursts), two runs of seed 9303 later had 243 / 384 and 246 / 455; the one undisturbed run without that change had 261 / 425.

| Phase | Half | 90% | Last | Last, in the slowest 1% | Computing | Sending | Searching | Queued | Blocked | The last one's excess |
|---|---|---|---|---|---|---|---|---|---|---|
| Lag, and the request | 132 | 134 | 135 | 213 | | | | | | |
| Frames and loading | 182 | 191 | 192 | 364 | 24 | 1 | 3 | 7 | 28 | blocked 8, work 3, queued 3 |
| Topology and condensing | 201 | 205 | 206 | 398 | 9 | 1 | 3 | 3 | 10 | queued 3 |
| Merge tree | 229 | 231 | 232 | 434 | 13 | 1 | 3 | 3 | 9 | queued 3 |
| Review and labels | 254 | 257 | 259 | 472 | 19 | 1 | 1 | 4 | 5 | queued 5 |
| Encoding and store | 272 | 276 | 278 | 507 | 8 | 0 | 1 | 1 | 6 (disk: 1.5) | late start 5, work 3 |
| Commit | | | 296 | 579 | | | | | | |
| API nodes | 303 | 304 | 304 | 592 | | | | | | |
| Clients | 312 | 317 | 320 | 601 | | | | | | |

At `6cc7e63`, the one undisturbed run of three (seed 9313) had **232 / 416 ms on 15.2 cores**, 1.6 and 2.8 times the limit. Its last worker had loaded at 181 ms, labelled at 240 and stored at 258;
the commit ended at 277 and the last client had the version at 297. A worker computed for 61 ms, searched for 9, was queued for 10 and blocked for 49. The other two runs, with host waits
near 500 s, fell seconds behind, and one had 12 violations of P3 that were not traced.

| Obstacle | The measurement |
|---|---|
| Steps queue behind one another | In four of the six slowest steps, the previous attempt ended 290 to 490 ms after the step's first flush |
| Computing: 73 ms | Replays fell from 47 to 35 ms with later changes too, but this run shows no gain |
| The last flush | It is sent 100 ms after the step, reaches the node that builds frames at 126, and is visible at 137 |
| Log nodes: 8.5 cores | A shard alone takes 1.5. Scattered gateways explained only 0.5 cores of the difference |
| TLS | The simulator's ten processes are saturated and 200 ms behind, so this machine cannot measure the servers. Standby handshakes ran through most of the storm, and a fifth of a process; opening them beforehand did not end the saturation on a disturbed host |

## After triggers, stage kernels and one writer (`42c40c7`)

**p50 291 ms and p99 613 ms, for a limit of 146: 2.0 and 4.2 times the limit.** Seed 9203, host wait 7 s, 17.3 server cores, no violation. That is the best of three runs;
the others had 359 / 835 (host wait 35 s) and 1,218 / 1,868 (187 s). The times are of all versions, of which the periodic ones have a longer lag than a step's.

| Phase | Half | 90% | Last | Last, in the slowest 1% | Computing | Sending | Searching | Queued | Blocked, and for what | The last one's excess |
|---|---|---|---|---|---|---|---|---|---|---|
| Lag, and the request | 136 | 138 | 139 | 246 | | | | | 136, for the watermarks | |
| Frames and loading | 183 | 193 | 197 | 383 | 23 | 1 | 4 | 7 | 25, for the last flushes and the log nodes' frames | blocked 7, work 4, queued 3 |
| Topology and condensing | 207 | 209 | 211 | 413 | 9 | 1 | 4 | 4 | 10, for the last worker | queued 4 |
| Merge tree | 233 | 238 | 240 | 457 | 11 | 1 | 4 | 3 | 9, for other workers' fronts | queued 4, work 2 |
| Review and labels | 266 | 273 | 274 | 538 | 20 | 1 | 2 | 5 | 5, for the last worker | queued 6 |
| Encoding and store | 283 | 291 | 292 | 571 | 9 | 1 | 2 | 2 | 6, for the result shard (disk: 1.6) | late start 6, work 2, queued 2 |
| Commit | | | 312 | 640 | | | | | 20, for etcd and the manifest's write | |
| API nodes | 324 | 326 | 327 | 669 | | | | | | |
| Clients | 330 | 340 | 342 | 685 | | | | | | |
| **A worker's sum** | | | | | **72 (43%)** | **5 (3%)** | **16 (9%)** | **21 (12%)** | **55 (33%)** | |

| Freshness samples, ms | Total | Flush to as-of time | Lag and request | Frames | Solve and labels | Store | Commit | Delivery | Later version |
|---|---|---|---|---|---|---|---|---|---|
| Median | 289 | -36 | 96 | 83 | 74 | 19 | 25 | 29 | 0 |
| Slowest 1% | 693 | 168 | 205 | 144 | 78 | 26 | 33 | 20 | 18 |

An acknowledgement takes 29 ms (p99 134), and a synchronous write 1.6 ms (p99 31 to 46). Past states take 2.3 s at p95, and over 5% of the what-ifs got no answer.

**The tail has moved ahead of the solve.** Of the 404 ms between the median and the slowest 1%, 374 pass before the frames are loaded: the step waits for gateways whose
acknowledgements are late, or for the attempt before it. The last worker is still last for lack of a core (19 ms in all, from 71).

### What stands in the way

| Obstacle | The measurement |
|---|---|
| Bytes written | 310 MB/s: 22 for each replica, 5 for each scanner, 8 for each result replica. The disk throttles there. In six storms of `9411adc`, the two with a write p99 over 70 ms had a freshness p99 of 1.8 and 3.0 s, and the others 0.7 to 1.3 s. Seed 9203's acknowledgement p99 is four times that of a normal day |
| Log nodes: 8.4 cores, as before | At full size, a writer takes 0.78 cores (a quarter of its samples send acknowledgements), **each follower 0.33**, and each scanner 0.41. One writer saved 17% of a shard on its own, and none of that shows here; watermarks, step detection and half as many versions again are the likely reason. On a normal day log nodes fell from 6.0 to 4.5 cores |
| Computing: 72 ms, for a limit of about 30 | The replay takes 47 to 50 ms. On a normal day, with a half-empty machine, it is 56 ms here. Passes over wide records are the largest part ([stage kernels](stage-kernels.md)) |
| Frames | Workers are blocked for 15 ms on a normal day and 25 in the storm; building a shard's frames takes about 22 ms ([scheduling](attempt-scheduling.md)) |
| Commit and delivery: 54 ms, for a limit of 8 | 15 ms pass between the commit and the API nodes' having loaded the version |
| A full machine | A normal day has 198 / 269 ms on 9.4 cores, with 4 ms queued. `storm_poisson.toml`, on a host that withheld 1.5 cores, had 950 / 1,906 ms with 154 ms queued. That one run does not separate the workload from the host |

### On the way

| Commit or change | Storm p50 / p99, ms | Finding |
|---|---|---|
| `d0ea172`, host wait 1,056 s | 2,518 / never | The host withheld 7.7 cores. With Poisson steps, the checker reported a wrong breaker for 7.3 s, probably two periods that it had merged |
| `80938df`, host wait 100 s | 425 / 794 | Under the idle scheduling policy, what-ifs and past states timed out, so it was withdrawn. With TLS the storm still collapsed, to a coverage of 83% |
| `9411adc`, twice | 523 / 3,042; 388 / 1,760 | Both had disk stalls. With TLS: 561 / 1,092, and no collapse |
| The same, with a scheduler slice of 0.5 ms for workers, sequencers and API nodes; also for log nodes | 362 / 886; 451 / 726 | Queued for 31 and 44 ms, against 49 and 23 without. No gain beyond the noise; not adopted |
| The same, with the simulator confined to 10 cores of its own | 503 / 1,332 | Queued for 54 ms; no gain |

### On separate machines, again (`66daa3b`)

The same nine servers' layout with spares, and five machines for the gateways. **p50 572 ms and p99 1,242 ms on 17.1 server cores** (before: 613, 1,708 and 23.1), with no violation, in one run.
The hypervisors withheld 22 to 33% of the CPU of four of the nine servers, so it is a measurement of slow machines. Workers computed for 83 ms, were queued for 8, and **blocked for 156**:
49 for frames, 31 and 23 at the barriers, 40 in the merge tree, and 13 for the store. The commit took 65 ms. The last client had a version 611 ms after its as-of time.
So on real machines the waiting dominates: each of about a dozen hops in series pays for a slow machine's wake-up. That asks for fewer hops, and for moving work off a slow machine.

A second run had one machine lose power and unsynced writes, and later cut off another that had the first sequencer, an etcd member and two replicas. No promise was violated,
with 2% of the gateways read back. **The version gaps were 997 and 1,584 ms**, p99 was 1,708 ms, and over 5% of the past states got no answer.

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
