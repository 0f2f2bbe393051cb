# etcd's CPU, and the time of a commit

## The load was polling

etcd took 1.4 cores in the storm for under ten commits a second. The suspects were the head's size, authentication, watches and Go's collector. A count of the
requests, on the storm's 34 nodes with a small grid and hardly any clients, gave 337 a second, of which 14 were writes. Each read goes to two members
([why](damaged-metadata.md)).

| Requests a second | From |
|---|---|
| 135 | Log nodes: the head (for fencing and the model), their disk's record, the membership and the credentials' order |
| 110 | API nodes: the head, the alarms, and the head and write count that check every other read |
| 70 | Every other node's polls |
| 22 | The commit and its confirmation |

A profile of etcd 3.4 is flat: HTTP 25%, the gateway's own gRPC connection over TLS about 25%, Raft's streams 17%, the scheduler 15%, the collector under 6%.
So the number of requests matters, not their content. One client, a value of 4.6 kB, three members on a shared machine:

| | Latency, ms | CPU of all members, ms: `GOMAXPROCS=2` | `GOMAXPROCS=1`, `GOGC=400` |
|---|---|---|---|
| Heartbeats alone, in each second | | 144 | 115 |
| Linearizable read | 2.2 to 2.5 | 2.1 to 2.5 | 1.0 to 1.5 |
| Serializable read | 1.5 to 2.0 | 1.1 | 0.4 |
| Write | 3.4 | 4.5 | 3.4 |
| Write and linearizable confirmation | 5.7 | 5.6 to 6.4 | 5.0 to 5.6 |
| Write and serializable confirmation | 5.2 | 4.3 to 5.8 | 3.5 to 3.8 |

The roofline is the heartbeats, 20 commits, and the two reads that P6 needs for each of the prober's 20 requests: about 0.25 cores.

## Changes

| Change | Requests a second |
|---|---|
| **A relay.** An etcd node collects all nodes' polls for up to 200 ms, and reads their keys in one transaction. The read starts after the requests, so it stays linearizable. | About 200 to 11 |
| Concurrent reads of one client share a transaction, as do a key and the head and count that check it | A checked read takes 2 instead of 6 |
| The alarm list is read only on demand, and the head by one loop of an API node instead of two | About 30 fewer, by count |
| `GOMAXPROCS=1` up to 50 nodes | |

`GOGC` stays: Raft keeps 10,000 heads in memory, and five times that is too much for the collector's 6%.

| Not built | Why |
|---|---|
| Aligning each node's polls, to share one transaction | Still 68 requests a second, and more with every node |
| Asking one member while a value is unchanged | A damaged member could confirm an old value |
| A gRPC client | A new dependency for at most half of the rest |

On a quarter of the storm, with all of its clients and queries, etcd went from 0.96 to 0.55 cores before checked reads had one transaction (one pair of runs; the host withheld 1.7 cores in the second).
In six full storms at that stage it took 0.9 cores instead of 1.4; on a full machine all code runs about 1.5 times slower.
What remains comes from clients: the head for each request of the latest version, and about 24 requests for each stored answer.

## The commit

A commit is the swap, its confirmation by a second member, and the manifest's put: two rounds of syncs and one more request. On a quarter of the storm it takes 9 ms
at the median; in the full storm it still takes 24 to 40, probably waiting for cores and for the shared disk; that was not separated. A confirmation at a fixed revision needs no round of consensus, so it is now serializable, and is
repeated as linearizable if that member is behind.

| Rejected on paper | Gain, ms | Why |
|---|---|---|
| The manifest's put beside the swap | 4 to 8 | A tag in the log would no longer prove a commit. The witness declares a store lost when a tag exceeds its head, so it would have to tolerate one version, and could then miss a rollback of a version that clients saw. Nodes of 0.4.0 would declare it lost during an upgrade. |
| An untagged proposal beside the swap, and the tagged copy afterwards | The same | Sound if restores and cold starts adopt the proposal of the highest term. It needs an index of proposals in the log nodes, and a second put for each version. This is the next step. |
| The put beside the confirmation | 2 to 4 | A damaged member can confirm a deposed leader's swap, whose manifest would then be tagged |
| A watch on the second member instead of its read | 2 to 4 | As I read etcd's shutdown, it waits for open streams before it hands over the leadership, so each restart would cost an election |

Over a network, sending the swap to etcd's leader would save a round trip; the client does not know the leader.
