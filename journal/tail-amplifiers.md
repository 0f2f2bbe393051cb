# What made a late step later

## Problem

After [the tail of steps](tail-of-steps.md), an undisturbed storm had a p50 of about 235 ms and a p99 of about 420. With 90 groups of steps in a run, the p99 is nearly the slowest group.
The median has no large part left in scheduling or publication (section 5). So this entry is about mechanisms that turn a small delay into a large one.

The small runs below had an eighth of the grid and two workers, on four cores of a busy machine. Their counts are exact; their times follow the machine's load.

## 1. Hedged frame requests

A worker asks a second replica 50 ms after its frames are due. But a late flush is late on every replica, so all workers hedged together. Each follower then applied a second of readings for the other
follower's areas, just when the flush arrived, and 50 ms later the writer did so for all areas. A replica that won kept those workers for up to 5 s.

| Attempts in which one follower built the frames of both workers | Independent steps | Grouped steps, a normal day |
|---|---|---|
| Before | 103 of 355 | 16 of 261 |
| After, with less traffic | 0 of 1,109 | |

- A replica recognizes a hedge by its table, which trails the request by over 0.6 s. It prepares nothing, serves it last, and waits 20 to 100 ms for the cancellation that the other replica's answer causes. A real failover takes that much longer.
- A hedge's timer also fired while the worker's kernels held its event loop, with the response already in the socket. A late timer now lets the loop read first, for every hedged call.
- A caller returns to its usual replica after 0.2 s. The delay doubles to 5 s while that replica keeps losing.
- Expedited commits and early fusion stop while the watermark is over 60 ms behind a request. I expected expedited commits to cost a core; the traces show 4 more entries for a grouped step, and 30% more under independent steps.

A reply of "still waiting" would need no cancellation, but the worker must then ask again, which a busy one does 20 ms late.

## 2. Clients that left a healthy API node

A periodic attempt is postponed for a step, so the step's version follows its predecessor by up to 300 ms, and more if it is slow. At 350 ms, all 90 clients subscribed on the other node too,
and that version was sent twice, the second time with every keyframe. The timeout is now 500 ms. This was found by reading and in a client's profile; its gain was not measured.

## 3. Wrong times of steps

In four of the six slowest steps of the full storm (`5b6edb1b`, seed 9406), an attempt with almost the same as-of time was still being solved. `python -m benchmarks.replay.step_times` compares the
detector's times with those of the power flows. The earlier count of no false step had covered 12 s without a return.

| 48 s of the storm; every true time was found in each | Wrong times: a quarter of the grid, seeds 1 to 3 | Full size, seed 9406 |
|---|---|---|
| Before | 16, 16, 7 | 19 |
| Without outages, for 27 s | 1, 1, 1 | |
| No step in a returning gateway's first flush, or against an analog reading from before it | 8, 8, 1 | |
| Nor against a periodic status from before it | 1, 2, 1 | 3 |
| A step is dated only by a reading that is near the new value, and a jump itself | 0 for seed 3 | **0** |

Most wrong times lay within 0.1 s of a return, and scattered over the next 2 s: the statuses that had changed meanwhile, each at the time of its own first report. A position
that changed in an outage now shows with the next attempt, at most 200 ms later.

The last three were 10, 28 and 48 ms early: in a burst of noise, a reading just before the step lay more than halfway to the new value. Three of the slow steps had started 116, 96 and 78 ms after their flush,
each within 1 ms of the shortest interval after an attempt for one of those times. The slow steps' own times were not recorded, and the merging of close steps should have covered two of them, so that match is no proof.
One early time remains in seed 5 of the quarter.

My first version took the reporting mode from the flags of analog sensors, and would have missed each on-change breaker's first operation after a return. The replay did not show that; the unit test did.

## 4. Searches inside a solve

Under continuous steps, searches ran at each of a solve's barriers, in steps of 3 ms for which all workers then wait. A worker whose searches had finished between the attempts now pauses them until its part is stored.

A solve also held the previous attempt's result: the slowest worker hardly waits, and the reply for its part needs five passes of the event loop. In slow attempts of the full Poisson storm, the store took 200 to 260 ms,
with 70 to 95 ms of the next solve inside it. While another attempt is open, a solve now yields between its stages.

| Independent steps, p50 / p99 in ms | Seed 1 | Seed 2 |
|---|---|---|
| Before | 167 / 277 | 223 / 392, on a disturbed host |
| Both changes | 159 / 269; an earlier run 167 / 306 | 154 / 258 |
| Also a pause for searches of at most 0.75 attempts while a step waits (`experiments/short_pause_for_steps.patch`) | 141 / 227, with kernels a sixth faster | 144 / 248 |

Neither gain exceeds the machine's noise. The shorter pause was dropped: the intervals' p99 went only from 143 and 146 to 136 and 145 ms, and at full size it would not apply.

## 5. What was not built

| Idea | Measurement or estimate | Why not |
|---|---|---|
| A leaner HTTP client for etcd, or gRPC (`experiments/measure_etcd_transports.py`) | A commit's two requests take 6.1 ms, 2.2 of the client's CPU and 5.8 of etcd's. With httptools: 4.5, 0.7 and 5.5. With grpcio: 4.4, 2.1 and 4.3. | 1.6 ms and about 0.15 cores, for a dependency and a second connection pool |
| Two threads in etcd | 6.9 ms, and 7.1 of etcd's CPU | Worse |
| Fewer requests to etcd | Of about 165 a second, 23 are the commits'. Half are the API nodes', mostly the two reads that P6 needs for each request of the latest version. | |
| Frames from entries that are not yet durable | Arrival to visibility takes 6 ms on a normal day and 8 in the storm | The table would have to be rebuilt after a lost entry, and must not show an override early. A stall of the disk would still delay the commit. |
| The next frames during the solve, under continuous steps | On paper, the interval falls by 30 ms | A quarter more attempts, on a machine whose cores are full |
| Periodic attempts every 300 ms | On paper, 14% fewer attempts on a normal day | It adds 100 ms to the gap after a failure |
| A faster encoding | 7% of a worker's CPU: zstd 2.2, varints 1.7, quantization 1.4 | At most 2 ms |
| One TLS record for each update, instead of one for each area | 45 updates take 5.3 ms of CPU, against 4.8 | No gain. The 21 ms of a storm with TLS are unexplained. |
| A faster client | 30 clients of one benchmark process take 27 to 33 ms for a step's version. The profile is flat: sockets 25%, decoding 18%, and the benchmark's own checks 24%. | Operators do not share a process |

**A wrong guess about the disk.** The scanners' summaries are never synced, so the kernel writes them in bursts. In a test, a burst of 100 MB delayed a synchronous write by 75 to 84 ms, against 11 to 14 when the same bytes were
written through. But `report.py DIRECTORY stalls` showed that the benchmark's machine, whose pages expire after 600 s, never writes them during a run. Its stalls come from throttling, after about 11 GB at 300 MB/s.
Writing through would add 18 MB/s to that, and was left out. With Linux's default of 30 s, the bursts remain possible.
