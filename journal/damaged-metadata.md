# Damage in the metadata store

## The problem

One flipped bit in one etcd member's copy of the head took the version from 302 to 46. etcd checks its write-ahead log, but
nothing that it reads from its database.

## A checksum is not enough

My first plan was a checksum in each value. Two cases defeat it, and `tests/metadata/test_damage.py` has the first:

- A flip in the *key* of the newest record. After a restart the member serves the previous record, whose checksum is valid.
- A flip in a record's revision. The next transaction fails on that member alone, which then serves one old head forever.

| Option | Verdict |
|---|---|
| etcd's corruption check | Periodic, so wrong answers come first; and its alarm stops the whole cluster |
| Clients remember the highest revision | Does not help a node that has just started |
| Send each transaction to two members | Doubles the consensus writes, and a duplicate can recreate a deleted key |
| **Two members must give each result** | Chosen. A read asks two; a write is read back from a second member at its revision. |

Reading the second member at the *first* one's revision looked right and is wrong: a member that skips writes has a
revision that stands still, and the others agree with it about that revision. A reply is pinned only once its revision is at
least that of another member's reply.

It costs one more round trip. `experiments/etcd_failover/measure.py`, one run of each at the same time on an overloaded machine: a write's
median went from 6.1 to 9.7 ms and its p99 from 26 to 29 ms. The longest gap after a fault of the leader was 611 ms before and 637 ms after.

The checksum stays, since it names the damaged member and protects a snapshot that a damaged leader sends. It occupies half of
the former random write ID, with a marker in the top bytes of the replaced revision, so that 0.2.0 reads new values during an
upgrade.

## Healing

A node compares its member's content with the peers', and rejoins empty only if both are a quorum and agree with each other.

I first used `maintenance/hashkv` as a cheap filter. The gateway of 3.4 answers it with 404, which my code counted as a member
that fails while its peers answer. The tests passed, since the damaged member was replaced, but a healthy one would have been
too. The test now also requires the right cause, and that no healthy member is outvoted.

## Stored answers

Their index lived only in the metadata store. Logging a candidate before the compare-and-swap does not tell a restore which
candidate won, so the bucket is logged after it, and nobody returns an answer from a bucket that is not marked as logged.
Remembering that per process would save the second compare-and-swap, but then reading a stored answer would need a writable log.
Between the loss and the restore an absent bucket looked like an absent answer; it is now refused while there is no head.
