# A shard for results

## Problem

Storing a version's parts took 40 ms at the median in the storm, and 100 ms on one-core machines, against a bound of 2. A
part needs four turns of two log nodes' event loops: the request, the push, the end of the sync and the report. Those loops
are 70% busy, in bursts of about 12 ms for each group commit, and a version waits for the slowest of eight parts. Replay
lengthens the same bursts, so it also reached freshness through this stage.

## Options

| Option | Result |
|---|---|
| Parts inside the etcd value | Refuted on paper: 850 kB per version, which etcd keeps until its own compaction |
| Publish before the parts are synced | Refuted on paper: a power loss would remove a version that operators had seen (P6, P8) |
| A second thread in the log node | Not built: the protocol is Python, and would wait for the GIL instead |
| **A shard without areas** | Chosen. The same protocol and code on nodes that no gateway connects to |

Storm, data on `/dev/shm`, one run each. The first is from a quiet machine and the second from a shared one.

| | Store p50, ms | Attempt p50, ms | Log cores |
|---|---|---|---|
| Parts beside the readings | 40 | 157 | 8.3 |
| One result shard | 12, of which 4 encode | 113 | 8.5 |

The attempt gained more than the stage did: a worker had also delayed its next solve until the previous part was stored.

The shards of readings remain the fallback, so losing the result shard costs time and stops nothing. The price is three
processes, which is why small grids have none.
