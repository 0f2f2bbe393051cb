# A burst of what-ifs beside the storm

## Problem

90 what-ifs at once raised p99 freshness from 291 to 726 ms, and 20 had no result (S32, K46). The cause was unknown; the guess was that niced work takes cores.

All figures are single traced runs of `what_if_burst.toml`, seed 62400, on 24 of 32 cores, while other load ran on the rest. The storm and its simulator use 18 of the 24, so this machine
is much fuller than the benchmark's. The last row also has other changes of that hour, to the log and the gateway port.

| Code | p50 without / with, ms | p99 without / with, ms | Unanswered | p95 of the jobs, s | Cores during the burst: API, etcd, what-if, N-1 |
|---|---|---|---|---|---|
| Before | 220 / 757 | 408 / 1,531 | **36** | never | 1.28, 1.27, 1.63, 0.44 |
| 1. Idempotent submissions, shared probes | 208 / 417 | 404 / 1,029 | 0 | 84 | 0.96, 1.24, 1.93, 0.50 |
| 2. The throttle, and batched reads | 188 / 207 | 306 / 572 | 0 | 86 | 0.60, 0.93, 1.13, 0 |
| 3. One read for an absent answer, a shared base case | 188 / 234 | 325 / **381** | 0 | 80 | 0.58, 0.80, 1.15, 0.12 |

Without the burst, the API nodes take 0.34 cores, etcd 0.5 and N-1 0.5. The changes within a row were not measured apart at full size.

## The paths

**The burst multiplied itself.** The report's notes said that the queues were full, with 100 jobs each, from 90 requests. Each waiting request probed the API node five times a second, 450 in all, on the event
loop of the live subscribers. A probe that failed sent the request to the other node. It named no version, so that node started another job on a later one, and so did each retry. Once the queues were full,
every request was repeated every 2 s, each time with two audit records. The client now resolves the version first, and its requests share one series of probes. The same fault was in switching orders and N-1 runs.
A program that repeats a request without a version still gets two jobs, but an abandoned submission no longer starts one.

**etcd and the API's event loop.** By count, a submission made 16 reads and 3 writes, and a poll 6 reads. Each read includes the head and goes to two members. Two thirds of a poll's reads only confirmed
that an absent bucket was not an unfinished restore, which the first had proved already. The remaining ones are shared: an API node admits requests in batches, four a second, and the reads of one
iteration of the event loop are one transaction. This bounds the cost of polls also for 90 consoles, which each ask four times a second; that load was not run.

**Cores.** Niceness does not protect a waking thread ([priorities](priorities.md)). In row 1 the workers waited for a core for 2.3 s in each second, against 0.7, while 3 cores were idle on average.
Acknowledgements then passed the gateways' timeout, and they spread over three replicas, which doubles the log's writes.

The disk and the result shard played no part: the median write took 1.3 ms against 1.2.

## Admission by spare CPU

| Option | Verdict |
|---|---|
| The idle policy for the jobs' threads | It starves them on a full machine, and a starved thread holds the GIL. Leaving it needs a privilege. |
| Pausing whenever `/proc/loadavg` shows more runnable threads than cores | Not built: the count is of the whole machine, whatever the affinity |
| Following the versions' ages, as [replay](admission-control.md#the-age-of-versions) does | It would slow what-if nodes on their own machines, which harm nobody |
| **A budget from the machine's CPU time at the default priority** | Chosen. The kernel counts niced time apart, so the jobs do not disturb their own signal. |

A node takes the cores that remain beside 1.4 times the live path's, and at least half a core. It pauses between the steps of a cascade. The factor comes from these runs, in which a live path on 75% of the cores
already queued; it was not varied. Only a backlog of 8 jobs is limited: the storm's own what-ifs need about half a core of each node, so a limit on them would build the queue that it is meant to end.
The price is that 90 jobs take over 3 minutes on a machine that stays full. Here the storm ended 23 s after the burst.

## The cost of one job

I expected the base case to dominate. Of 12 jobs' 25 CPU seconds, the cascades' steps are 85%, and no kernel has over 12%. Sharing the base case and its factorization among the queued jobs of one version
took the mean of 24 jobs from 1.46 to 1.25 s, side by side, with identical bytes in every result. It does nothing for a single job, nor on a node-breaker model, whose merging depends on the actions.

| Pass over 36,480 nodes | In a tight loop, ms | In a cascade, ms |
|---|---|---|
| Mismatch | 0.28 | 0.64 |
| Forward and backward substitution, 162,000 blocks | 0.67 | 1.4 |
| A whole factorization; a renewal | 21 | 1.8 |

A step has about 9 mismatches, 6 substitutions and 3 renewals, so even with warm caches it would take over 10 ms. The p95 is a cascade of 100 steps or more, and stays above 3 s (S29); see [the earlier attempts](what-if-speed.md).

## What stands in the way

- The first 12 s of a burst, in which it is submitted, still cost 0.35 cores on the API node and 0.5 in etcd: three commits and two audit records for each job.
- Jobs run unlimited for the 2 s that it takes to queue 8 on each node.
- The ratio of 1.17 is one run. The scenario's second half also has a region that returns with five trips, and no run without the burst was taken to separate that.
