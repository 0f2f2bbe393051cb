# Damaged disks in the log

## The problem

An independent check of 0.2.0 lost about 43,000 acknowledged readings in 6 of 6 runs. C is killed, later A and B. C
returns, and A returns on a 5 s old image or with truncated open segments. A and C then claimed completeness, and after
60 s replaced B, the only holder. Separately, one flipped bit in a catalog's stream ID created a stream that peers adopted
as committed and that entered the head's cuts, so that the shard never served a frame again.

Both have one cause: recovery believed the disk unless the disk itself showed damage. A truncation looks like a torn
write, and an image with the current token looks current.

## Options for a loss that leaves no trace

| Option | Verdict |
|---|---|
| Replace the token more often | Narrows the window for images, does nothing for truncation, and costs an etcd write for each step |
| A restarted replica always needs both peers | Safe, but a power loss on all machines with one replica gone never recovers |
| Record each acknowledgement in etcd | Puts etcd on the write path, and ends ingest without its quorum |
| **Both peers if they answer; otherwise the token and the head** | Chosen. The head names every entry up to about 150 ms ago at no extra cost. |

The head's cuts and blobs are injected as committed counts. Nothing else in the protocol changed: committed counts already
travel to the peers, and completeness already requires them. The price is 1 s (the contact timeout) more for a restart while
a peer is down.

Entries that were acknowledged after the newest cut remain undetectable when one holder has lost them and the other is
absent. Never replacing an unverified member would leave a shard on two replicas for good after a power loss, and would
not make those entries any more readable. Instead a removal no longer discards anything: a former member keeps offering its
disk, and members take entries from anyone. That is safe because a position has one content forever; fencing concerns only
who counts for an acknowledgement.

A replica with *known* damage at first kept needing both peers. Detecting truncation then made things worse: with one member gone
for good, a shard whose survivors held everything never resumed. It now relies on the head too, but only after `replace_after_s`,
because the absent member would give the exact answer and usually returns sooner.

`experiments/lose_second_copy.py` repeats the original failure with default timeouts. 0.2.0 answered with 1,625 of 39,644 readings,
also after the holder had returned. Now the shard is `incomplete`, refuses, and keeps its members; all 38,709 readings of that run were
back 2.5 s after the holder's process was started.

## What the simulation found

The old simulation drew only images with an outdated token, one disk at a time, and never during a replacement: exactly the
cases that the design handled. It now draws images of any age, truncations, and flips in records, catalog and identity, on
any number of disks, provided that one intact copy remains on a member.

My first fix passed 2,000 seeds and failed 10 of the next 18,000:

- Nine: both holders were damaged at different records, so the entry existed only in a file in `damaged/`. The replicas
  regained standing a moment before they salvaged it. A replica is now not redundant while a salvage can make progress.
- One: a member that both others had given up came back between the decision and the compare-and-swap, acknowledged an
  entry, and was removed; then the other holder lost its disk. In a two-member epoch, standing now needs the head too.

After that, seeds 0 to 19,999 passed. The planted bug "ignores the head" was then no longer found in 2,000 seeds, because few
schedules had fresh entries on exactly the damaged pair. The double crash now appends while the third replica is down.

## The catalog

SQLite has no page checksums, and Python's build has no `cksumvfs`.

| Option | Verdict |
|---|---|
| Row checksums alone | A flip in an index or a cell count omits rows without an error, so a scan would be silently incomplete |
| Load and verify everything at the start | A restart would read every segment's row: about 3 million after a year |
| **Row checksums, a stream count, and the event-time index twice** | Chosen. A lookup by position is verified by its result, a lookup by time by its twin. |

A corrupt catalog used to send the whole directory aside, which discards intact copies. It is now rebuilt from its intact rows
and the raw files. The migration from format 1 is the same rebuild, and so drops a phantom stream that 0.2.0 had stored.
A flip in the format version used to look like a newer release and stopped the node for good; the application ID now repeats it.

## Corruptions under load

`benchmarks/corrupt_cluster.py`, 300 buses, 21,000 readings/s, a scrub every 10 s, on a busy machine:

| Seeds | Flips | Violations | Not healed | Longest gap between versions |
|---|---|---|---|---|
| 1 to 3 | 241 | 0 | 1 | 2.4 s |
| 3 to 5, after the fix | 240 | 0 | 0 | 0.84 s |

The one failure was a flipped row that the scrub read from SQLite's page cache, again and again. It now uses a new connection.
In the 2.4 s gap one etcd member had damage that nothing had read yet, and the campaign stopped another: two faults, so no two
members agreed. Damage in etcd's write-ahead log stays unnoticed in the same way until that member restarts.
