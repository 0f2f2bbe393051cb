# Metadata store: etcd through hedged JSON requests, or SQLite

## Problem

Every version is committed by one compare-and-swap, and every "latest" read is a linearizable read. The store's
latency is therefore part of freshness, and its failover is part of the 1,000 ms limit on the gap between versions.

## Client library (prototype, three members, one machine)

| Client, etcd 3.4.16 | Transaction p50 / p99 ms | Import ms | MiB | Result |
|---|---|---|---|---|
| aiohttp on the JSON gateway | 3.5 / 5.7 | 98 | 15 | Chosen: the API nodes need aiohttp anyway |
| aetcd | 3.5 / 6.5 | 74 | 14 | Takes one host; needs grpcio |
| etcd-client-py | 2.5 / 6.2 | 26 | 2 | Returns no revisions, so no compare-and-swap |
| etcd3gw | 6.6 / 13.2 | 167 | 12 | Synchronous |

With etcd's default election timeout of 1,000 ms the prototype's failover took 0.96 to 1.81 s; with 300 ms, 0.34 to
0.51 s. The first release used 300 ms with pre-vote; [it is now 200 ms](failover.md#etcd). Spurious elections under a saturated disk have not been measured.

## Failover is the client's problem too

A follower forwards a request to the dead leader and reports nothing, so a client that waits for its own timeout
wastes most of the gap. `experiments/etcd_failover/measure.py`, etcd 3.4.23 with mutual TLS, five faults each, on a
busy shared machine:

| Next member is tried after | Write p50 / p99 ms | Leader killed, gap ms | Leader paused, gap ms |
|---|---|---|---|
| 1,000 ms | 6.6 / 12.0 | 553, 574, 1021, 1022, 1033 | 441, 1008, 1008, 1009, 1011 |
| 75 ms, without cancelling the earlier copy (chosen) | 6.7 / 11.7 | 327, 336, 413, 495, 533 | 397, 398, 404, 464, 554 |

The write latency is twice the prototype's. TLS and the machine's load both differ, and were not separated.

Hedging a write creates a new problem: the second copy fails because the first succeeded.

- Reporting that as a mismatch is wrong: the caller would believe that its commit did not happen.
- Comparing the stored value with one's own is wrong too: two standby sequencers can write the same next term, and both
  would believe that they won.
- Chosen: each value starts with a random write ID and the revision that it replaced. The failure branch of the
  transaction returns the key. Our ID means success; another ID over the same revision means a true mismatch; anything
  else is reported as an unknown outcome. It costs 17 bytes.

One anomaly remains. A copy of a *creating* write that waits in a paused member can recreate a key that was deleted
meanwhile, with the same value. Callers that delete keys must tolerate that.

## A member that loses its disk

Starting it again with `--initial-cluster-state=new` gives it its old ID without its votes. etcd refuses that only if
it can reach a peer, which it cannot after a total power loss. So each member runs under a small gridtwin node that
records whether it has ever been part of a quorum. An empty member bootstraps only if all the others say that they have
not; otherwise it waits for a quorum, removes its old ID and joins under a new one. A first idea, to ask whether
the peers have a data directory, deadlocks on paper when one member starts first: the others wait for a quorum that
needs them. The price is one more Python process per member, and that the first start needs all three.

A member on an *old* copy has the same problem, and etcd does not notice it while no leader remembers the member's index.
With the only other copy of a write down, the old member and the third form a quorum without that write;
`test_member_with_an_old_disk_does_not_form_a_quorum_that_lacks_a_confirmed_write` builds that schedule. Now each node writes
its member's revision to its disk every second, and then reports it to the other two. One whose disk has a lower revision than
a peer remembers treats the disk as empty. The revision serves as the counter because it needs no clock and survives a rejoin.
It waits for one peer, not both, since two members must recover from a power loss; so a peer that was down since the copy was
taken vouches wrongly.

## A store that is lost for good

An empty store made the sequencer start again at version 1, which breaks P6 for every number.

| Option | Verdict |
|---|---|
| Restore etcd's or SQLite's own snapshot | The head is old, so numbers are reused |
| Snapshot, and skip as many numbers as could have been issued since | Needs a trusted clock, and loses every version since the snapshot although all are in the log |
| Find the newest manifest by reading blobs backwards | Most streams hold no manifest, and would be read whole |
| Tag manifests in the entry header, and search the segment indexes (chosen) | No cost on the write path, and no new format: the tag uses the event-time field, which blobs left at 0 |

Manifest K is in the log before K + 1 commits, so the lost head was the newest tagged manifest or its successor. The restore
skips that one number, and API nodes serve no "latest" until the next commit, because a client may have seen it.

The snapshot is needed only for the index of write-once answers. Mirroring that index into the log would add a synced write to
every query, for a failure outside the fault model, so answers since the snapshot are computed again.

An old copy of the *embedded* store is not detected. A check against the log at each start would make the store wait for every
shard, and then one lost shard would stop all areas.

## Embedded store

SQLite in WAL mode with full syncs, in its own process, with handlers that run to completion on the event loop, which
makes it trivially linearizable. Revisions come from one counter, so a recreated key never reuses one. The in-memory
store for tests is the same class without a file. All three pass `tests/metadata/test_contract.py`.

## Hedging can overload a slow member

Cancelled copies closed their connections, and the resulting TLS handshakes kept a busy etcd without a quorum.
[The independent fault check](independent-fault-check.md) has the figures and the fix.
