# One budget for a disk's background work

## Problem

Replay, catch-up, repair, scrubbing, archiving and history each paced themselves, and none knew what the disk had left. Replay
watched commit delays, but its minimum of 300,000 readings/s a node is 43 MB/s on a machine with twelve nodes, and the storm
left less than that. Replay beside the storm raised p99 freshness by 85%.

A sync waits for the bytes in flight before it. In a prototype, an 8 KiB sync beside bulk traffic took:

| Bulk traffic | p50 / p90, ms |
|---|---|
| 36 writes of 4 MiB, which was the log's limit | 48 / 80 |
| The same at the lowest best-effort priority | 48 / 70 |
| The same in the idle class | 11 / 52 |
| 12 reads of 4 MiB | 38 / 51 |
| 36 writes of 176 KiB, with 4 to 24% less throughput | 2.8 / 3.8 |
| Those paced to 80% | 1.2 / 2.2 |

## Options

| Option | Verdict |
|---|---|
| I/O priorities | The table: the idle class leaves the tail, and a virtual disk's queue is in the host anyway |
| A configured rate | The benchmark disk gives 1,500 MB/s for 9 s and then 300 to 450; nobody would set it right |
| One token bucket in a file that the nodes map | The prototype held the queue at 0, but was told the disk's rate. A paused node can hold its lock, and it cannot span containers or machines that share a volume. |
| **Each node adapts its own rate to its own sync latency** | Chosen. Nodes on one disk see one queue, so they converge as TCP connections do. |

The rate grows by 25% every 200 ms, and by 5% for 2 s after congestion. It is halved when the third quartile of live syncs is 5 ms above
its base. A constant step of 0.25 MB/s makes shares converge: `tests/log/test_budget.py` starts twelve nodes one after another on
a model of a disk. The base follows the latency down at once, and up only while the node does next to no background work. It is capped
at 10 ms or twice the best latency seen, or else a disk that live traffic saturates would pass for a slow disk with room to spare.

Work draws on the budget in three ways, because not everything may sleep:

| Work | How | Why |
|---|---|---|
| Scrubbing, archiving, checksums of copies | Sleeps before each chunk of 256 KiB, one chunk at a time | Nobody waits for it. The threads are the budget's own, since a one-core machine has only five for everything else. |
| Catch-up, repair, backup | Is charged, and waits at most 250 ms for each MiB | The peer's request would time out, and start again |
| Replay | Is charged; each replica reports its rate, and writers grant credit for a third of the lowest. One write of 256 KiB at a time. | A delayed write would time out at the gateway, and hold back history's completeness |
| History | Its disk traffic is charged; only the indexing of old segments waits | A query has a target of 2 s |

Archiving ignores the budget once the disk is 75% full: refusing readings is worse than slow syncs.

## Measurements

One shard at 5M readings/s (69 MB/s) with more replay than it can finish. The three nodes' writes passed through one emulated
queue with a burst of 1 s. Only the budget's limit on replay differs between the rows. The machine was busy (load 37 to 50), which
the acknowledgement times mostly reflect, so only the emulated queue is given.

| Emulated disk | Replay's limit | Queue p50 / p99 in two runs, ms | Replayed readings, millions |
|---|---|---|---|
| 78 MB/s | Commit delay only | 42 / 86 and 0 / 88 | 28 and 29 |
| | Budget | 0 / 28 and 0 / 61 | 26 and 28 |
| 100 MB/s | Commit delay only | 0 / 24; the other run lacked CPU | 57 |
| | Budget | 0 / 20; the other run lacked CPU | 67 |

So the budget by itself matters only where the old minimum exceeded what the disk had left, and it costs little replay.

The whole cluster, on a quiet 32-core machine with one disk, seed 731, **one run each**. The later commit also has the
[denser packing](packed-batches.md#format-3-every-series-is-a-run), summaries from memory, and 30 minutes of other work on the estimator.

| | `31d02b9` | `dbbc6d1` |
|---|---|---|
| Storm: all writes to the device, MB/s | 350 | 300 |
| Storm: reads, with one history query a second, MB/s | 91 to 136 | 41 to 112 |
| Storm: log nodes' cores, scanners included | 7.9 | 8.8; the host withheld 1.6 cores |
| Replay beside the storm: readings/s | 6.3M | 9.6M |
| p99 freshness with / without replay, ms | 998 / 493; the host withheld 0.9 cores | 503 / 404 |
| P12 | Violated | Held, at a ratio of 1.245 |

The replay runs are `reconnect.toml` with `--set traffic.readings_per_s=2e7 --set traffic.process_count=10 --set duration_s=50 --set backlog.start_s=20`.
The target of 290 MB/s is missed. One shard's figures put the log at 275 MB/s and history's summaries at 15, before any versions. Not measured
beside the storm: the rebuild of an empty disk, a backup, and scrubbing.

## Limits

- Catching up takes longer. A replica that was paused for 6 s in one shard's storm had everything again after 5.1 s instead of 2.5 (one run each, side by
  side at load 55). It acknowledges new entries meanwhile, but serves no frames.
- The signal includes the writer thread's wait for a CPU. On a saturated machine background work therefore slows down too, which is
  right for replay but can starve archiving until the alarm.
- A disk with a burst allowance gives no warning. The budget spends the allowance, and backs off only once syncs queue.
- etcd and the API's audit log neither report latency nor draw on the budget. They gain only if a log node shares their disk.
