# Archive, retention and backups

## The problem

Nothing was ever deleted, and the documented backup restored no history. The archive existed, but reading its code showed five ways in
which a cluster that runs for years would lose data or fill a disk:

- Three replicas deleted their copies after reading back one object, wherever that was: on one disk, or under an unmounted mount point.
- Each record holds how many entries were synced before its write, which differs between replicas. Their raw files therefore differ, and the
  archive held results three times. Only Parquet files, which replicas copy from each other, were shared.
- The catalog kept about 25 bytes for each archived entry: by calculation 400 MB a day on a node of the result shard. Scrubbing loaded every key.
- Without `s3:ListBucket`, S3 answers 403 for a missing key, so the check before the first upload failed for ever. A bucket with Object Lock
  refuses an upload without a digest.
- Checkpoints were archived, and the event loop reads those. So were the segments from which a restart rebuilds its frames.

## When a local copy may go

| Option | Outcome |
|---|---|
| Count a peer's local file as the second disk | Rejected: all three can count each other and delete at once |
| Compare archive IDs, to recognize a directory that is local to each machine | Not built: it needs a second protocol for one layout, which the setting covers |
| Refuse to start with a directory of unknown redundancy | Rejected: an upgrade would stop ingest |
| **Declare redundancy, or name a mirror on another file system** | Chosen. Otherwise the copy stays, and the status says why. |

One marker object serves twice. Its absence shows a missing mount, and while it is readable, a 403 means a missing key. SeaweedFS answers 404 without the
permission to list and accepts an upload without a digest, so a second test uses a server that answers as Amazon's API reference says.

To share one object, the first idea was to let the other replicas wait, as compaction does. Under a backlog, all three then time out and upload. Now a replica
asks the segment's first-ranked member to upload, reads that object back, and adopts it.

## Deleting

A stream is a gapless prefix, and cuts count its entries, so nothing can be cut off its start. A global horizon that every query path checks
was the first design. It would be wrong as soon as one path forgot the check, and replicas cross it at different times. Instead a deleted range stays in the
catalog as a tombstone with its event times. Every read finds segments through the catalog, so it is complete or fails, and accepted losses use the same row.

What went wrong on the way:

- Treating an expired run of the answer index as empty would have let a question get a second answer, and broke the exponential search for the alarm list's backups.
  Runs are now pinned. That keeps whole segments: by estimate some thousands at one answer a second. Copying pinned blobs out would need references that can move.
- Counting from the newest version protects a cluster that is down, but not one whose clock jumps. The horizon now follows a shared clock of limited speed.
- A restored backup would have expired in its first seconds, so a restore drops the setting.
- Tombstones for what the newest version names were not enough after a loss. In the first test on a real cluster, the alarm list pointed at a later entry of a lost
  stream, and asked for a retry for ever. Lost entries cannot be listed, so the acceptance leaves a replicated marker. With it, a complete replica that lacks a blob says that it is lost.

## What outlives retention

A bucket of the index is logged again with each of its answers, and its newest copy is pinned. With 1,024 buckets and an answer every few seconds, nearly every segment of results holds
such a copy for an hour or more. In a rehearsal of the soak, the archive of results therefore never shrank, while that of readings levelled.

| Option for an archived segment with pinned blobs | Outcome |
|---|---|
| Write the pinned blobs again, and move their references | Manifests and stored cuts name blobs, and never change |
| The last replica to split deletes the object | If all three ask at once, none is the last, and the object leaks. Ranks fix that, but not for replicas with different objects. |
| **Delete once every member confirms a copy on its own disk** | Chosen. It is symmetric, and needs no new stored state: the copies in `live-blobs/` existed. A member of 0.4.0 does not confirm. |

**The audit log** is promised for ever, so deleting needs a setting. API nodes copy each other's trails by file number and offset, and so do backups. An expired file therefore becomes an empty one, which every
reader already handles; its cost is one directory entry for 4 MiB. An API node has no record of elapsed time, and its disk can be new, so it takes the earliest horizon of the log nodes. Two nodes share an
archived file's object. Each empties its own file first, and the object goes an hour later. The marker of an archived file now holds the time of its newest record, because a peer may have deleted the object by then.

**The index of answers** turns an expired answer into status 410, and prevents a second answer.

| Option | Outcome |
|---|---|
| Stop pinning old runs | A backup would take such a run for one that expired during the copy, and start again for ever. The run with the newest alarm list would need an exception. |
| A version in each bucket below which no answer may be stored | Exact, but every caller would have to name its version, and 0.4.0 would drop the field |
| **Remove a run from its bucket once all of its answers have expired, in two successive passes** | Chosen. It reads no clock, the alarm list's pinned blob keeps its run, and the format is unchanged. |

An answer is stored after its version, and a pass takes 2.8 hours, over two steps of the horizon, so the version has gone when the key does. That can fail if the version is on another shard
whose retention an outage has extended; the question is then computed again from the same inputs. A lost answer is not an expired one, and keeps its key. It is off by default, because a what-if's ID then gets 404.

### An independent test of retention

| Trial (model-run) | Result |
|---|---|
| A hedged write leaves two copies of a tagged blob, and one replica restarts | **Both objects were deleted.** A running replica pinned the copy that it saw last, and a restarted one that of the first stream. The highest `BlobRef` now wins on every replica. |
| A replica is down or wiped while a pinned archived segment is due; directory and S3; nodes in one process | The split completes after its return, and every replica reads the pinned blobs |
| The first replica to split is wiped before a peer splits; the same archives | **S43, not fixed.** It has deleted the object, so its replacement cannot copy the segment. The peers wait for the replacement's copies, and their repair finds no tombstone to adopt. They serve the pinned blobs from `live-blobs/`. A fix could let a replica split without confirmation once the object is gone. |
| An audit file expires while an API node with a partial copy is down; nodes in one process | The owner takes the checksum mismatch for a rollback and renames its trail, which is copied again. No record within retention is lost. The partial file is never full, so its expired records stay on both nodes. |
| Real processes with all three settings and `retention_s=120`; an API node down, a log node wiped; then a restart, a backup and a restore | The restored cluster has the model, the acknowledged alarm and the audit record. A stored answer was still served at an age of 165 s, for a cause that was not examined. The run was too short to fill an audit file or prune a run. |

## Backups

| Option | Outcome |
|---|---|
| Copy the nodes' directories | Three copies, no common point in time, and nothing of the archive |
| Make the archive the backup | It lags by a day, and retention or a mistake deletes from it |
| Seal all segments, then copy files | The replica's boundaries then differ from its peers', which prevents sharing |
| **Read the metadata, then each stream's count, then copy up to it** | Chosen. A partial segment becomes a file of its own, so a backup only appends. |

The original cluster publishes an unknown number of versions after its backup, and a backup can be restored twice. Adding a margin, or the elapsed time at the highest
rate, fails for a backup of a restored cluster. The first version after a restore is therefore the time in milliseconds: no cluster publishes 1,000 a second. The ancestors of a
manifest always include its parent, so lookups cross the gap.

## Measurements

`python -m benchmarks.measure_long_history DIRECTORY`, on a loaded machine, three starts each. 300,000 segments are 70 days of one replica with a segment a minute from each writer.

| Archived segments | Streams | Catalog, MiB | Opening the replica, ms | Memory, MiB | Peak in a scrub, MiB |
|---|---|---|---|---|---|
| 30,000 | 300 | 7.2 | 19 to 23 | 0.39 | 0.48 |
| 300,000 | 300 | 73.8 | 19 to 30 | 0.39 | 0.48 |
| 30,000 | 3,000 | 7.1 | 143 to 207 | 2.89 | 3.97 |
| 300,000 | 3,000 | 72.3 | 204 to 244 | 2.89 | 3.97 |

The length of the history costs nothing, but each stream costs 0.07 ms and 1 KB for ever, and a node's start adds up to four. Retiring streams needs a new cut format, and was left.

The soak at 1,000 buses, 50,000 readings/s, a retention of 120 s and 16 faults in 7 minutes had no violation. By sixths, the undisturbed p99 was 204, 206, 196, 188, 192 and 200 ms, the local
disks held 0.49 to 0.53 GiB, and the archive levelled at 0.11 GiB. Memory rose from 4.2 to 5.05 GiB, mostly in the log nodes; the cause was not isolated.

A second run of 10 minutes with 24 faults, on a machine with a load of 30 to 50 from other work, had no violation either. Memory levelled off (4.6, 4.9, 5.0, 5.2, 5.2 and 5.2 GiB), as did the
local disks (0.58 to 0.61 GiB) and the archive. The p99 followed the machine's load, from 412 ms in the first sixth through 256 to 381 in the last. A full-size run at a load of 85 published 39 versions in 140 s,
which shows only that the soak needs a quiet machine.
