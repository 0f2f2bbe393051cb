# A leaderless log of our own

## Problem

20M readings/s must be synced on two nodes before they are acknowledged, and the loss of any node may stop versions for
at most 1 s. Readings form a set, so they need a quorum but no order.

## Buy or build

Prototype measurements, on one shared 32-vCPU machine with all replicas on one disk:

| Option | Readings/s | Cores | Acknowledgement p99 | Gap after a leader is killed or paused |
|---|---|---|---|---|
| NATS JetStream 2.10, three replicas, fsync always, 333 readings per message | 1.0M | 5.6 | 228 ms | 4.2 to 6.5 s |
| The same with 30,000 readings per message | 11M | 5.6 | 133 ms | |
| The same without fsync (breaks P1) | 11M | 9.9 | 36 ms | |
| Python prototype: group commit, `O_DIRECT`, no recovery | 20M | 2.7 to 3.2 | 21 to 43 ms | no leader |

Kafka was not available to measure. Raft for each shard would pay an election on the write path (etcd needed 0.3 to 0.5 s
at best) for an order that nobody uses. We built the log, and left consensus, which only membership needs, to etcd.

## Rules that were refuted

Each has a test in `tests/log/test_simulation.py`.

| Rule | Schedule that breaks it | Rule now |
|---|---|---|
| Survivors copy the longest prefix | C holds 0 to 200. B restarted, holds 0 to 100 and acknowledged 201 to 300. A's disk fails. | No replica ever has a hole; see below |
| A restarted replica needs a peer in good standing | All three lose power and C never returns. A and B wait for each other. | A token in the metadata store vouches for an intact disk |
| A replica declines a frame only if it is behind the committed cut | C is cut off from A and B, which acknowledge a trip. C keeps answering. | It must prove completeness with an echoed probe |

## Holes or new streams

A returning replica must acknowledge new entries before it has copied the old ones, or a second failure stops ingest.

- *Ranges with holes.* Inventories, cuts, files and recovery all need sets of ranges.
- *Catch up first.* Simple, but a minute of downtime in a storm is 3 GB to copy before the replica counts.
- *The writer opens a new stream* when a peer is over 16 MiB behind. Every replica holds a prefix, so one integer describes
  a stream. Chosen. Rotation backs off to two minutes for a peer that is always slow, unless the faster peer has gone.

The first version rotated on its timer. A directed simulation test, whose timing shifted after an unrelated change, showed
that an entry appended between the peer's return and that timer waited for the whole catch-up. Rotation is now checked
before each append.

## Standing without copying

The first design let an empty disk testify only after it had copied everything, or for ranges of offsets. Neither is
needed. The completeness argument requires only that every acknowledged entry be on two present members. So each member,
on seeing a new incarnation of a peer, forgets that peer's reports and checks that all it holds is on two disks again.
When all three have done so, the empty replica is a valid witness with nothing on its disk. The same check is the
condition for adding a spare, and it covers a first start and a restart without the metadata store.

Two races were found on paper while deriving it:

- A writer with a slow disk can count a report from a disk that has since been lost, and acknowledge an entry that no
  survivor has reported. So statuses carry committed counts too, and the check includes them.
- A delayed status from an old incarnation could be taken for a newer one. An incarnation is accepted only if it echoes a
  probe that was sent after the previous switch, which a dead process cannot do.

A disk ID and a start counter were replaced by a random token: an old disk that starts a few times without the metadata
store would overtake a counter.

## Membership

Swapping a member in one epoch allows the disjoint quorums {old, C} and {B, new} until C hears of it. Adding first gives four
members, with the same flaw. Removing first leaves two, whose only quorum meets every other. Its cost is a moment without
tolerance for a second failure, so a member is removed only once a running spare is reserved.

The first rule for choosing a spare excluded only the survivors' named failure domains, and merely preferred another host.
Reading it showed that on plain hosts a, b and c with a spare on a, the loss of c put two replicas on a, which could then
acknowledge an entry on one disk. Such a spare is now refused. The shard stays at two replicas, so it stops if one more
fails; that costs availability, where the old rule cost durability.

## Cuts

A count for each stream grows with every restart, and each version stores cuts. Chaining a writer's streams would give a
fixed size, but needs agreement on where a dead stream ends, which is the takeover protocol that the design avoids.
Instead a cut is a difference from a checkpoint, an ordinary entry that holds a full cut. That is only compression, and
cannot affect safety. The longest cut in four stress runs, each with 25 or more faults, was 181 bytes.

## Evidence

- The simulation runs the real protocol code with crashes, lost unsynced writes, pauses, slow disks, one-way partitions,
  lost, late and duplicated messages, empty, old and corrupt disks, and replacements. A schedule takes about 10 ms. 40,000
  seeds passed; the test suite runs 2,000, and checks that four planted bugs are found. It found no unplanted bug in random
  schedules. It models the coordinator's steps, with the real decision functions, and does not model files.
- `experiments/stress_log.py` does the same to real services with files, compaction and an archive. Four runs of 80 s
  passed.
- The bugs were outside the protocol core. A compacted segment that was copied whole bypassed the live table, which would
  have lost week-long overrides. An unreadable entry at start-up would have crashed the node before it could be repaired.
  Both were found by reading. A test found that a replica restarted just after such a copy stayed incomplete while the
  archive was unreachable.
