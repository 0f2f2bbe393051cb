# The log's write path, and a CPU budget that it misses

## Problem

The storm brings 200 MB/s, or 600 MB/s to disk with three replicas. The budget for replication and disk was 1.5 cores,
taken from a prototype whose followers used 0.6.

## Files

Prototype figures, for 20M readings/s:

| Writes | Follower cores | Acknowledgement p99 |
|---|---|---|
| Buffered append and `fdatasync` | 2.0 to 3.1 | 38 to 324 ms |
| `O_DIRECT` over prewritten files | 0.5 to 0.6 | 21 to 43 ms |

Prewriting needs segments to recycle, and nothing is ever deleted here without compaction, so it would double the bytes
written. The CPU time of one 132 KiB synchronous write, including a 49 microsecond sleep, was 445 microseconds buffered,
305 with `O_DIRECT` on a growing file, 361 after `fallocate`, and 247 prewritten. We append with `O_DIRECT` and `O_DSYNC`.

Each entry is padded to 4 KiB, so no synced block is rewritten and a torn write cannot reach an acknowledged entry. That
wastes 2 KiB an entry until compaction: 1% in the storm, and most of the space on a tiny grid. Each record notes how many
entries were synced before its write began, which tells a torn tail from corruption.

One file for all of a replica's streams would share syncs between writers. It was not built: replay would share a file
with live readings, and compaction, repair and copying all work on one stream's range.

## Measurements

`experiments/measure_log.py` runs the log alone: 12 processes in 4 shards, 180 blobs/s, no TLS, and one disk. These are
single runs of 5 to 7 s on a shared 32-vCPU virtual machine, at load averages of 5 to 12; repeats differed by 20% in CPU, and
p99 reached 95 ms when other jobs used the disk.

| Load | Commit interval | Cores | Acknowledgement p50 / p99 | Visible p99 | Longest time not known complete |
|---|---|---|---|---|---|
| 200 MB/s | 10 ms | 4.7 | 3.5 / 6.8 ms | 7.2 ms | 53 ms |
| 200 MB/s | 20 ms | 3.6 | 4.6 / 11.2 ms | 11.6 ms | 44 ms |
| 20 MB/s | 20 ms | 2.3 | 1.9 / 3.6 ms | | |
| 200 MB/s, one node killed | 10 ms | 4.4 | 4.0 / 14.5 ms | 14.8 ms | 60 ms |
| 200 MB/s, one node paused for 2.3 s | 10 ms | 4.3 | 3.7 / 17.3 ms | 18.3 ms | 51 ms |
| Idle | | 0.4 | | | 59 ms |

No append was refused when a node failed, and the slowest took 52 ms. A replica that was paused for 6 s at 50 MB/s was
complete again 1.4 and 1.8 s after it resumed, in two runs. Latency is good, but **CPU is three times the budget**.

## Why

The wrong guess was that cost follows bytes. It mostly follows entries, at about 2 ms each over three replicas: three
writes with a thread hand-off, two pushes and four statuses, or 9 context switches for each write. A wake-up is expensive
in this virtual machine. The prototype had one writer in each shard, and so a third as many entries. Half of the time is in the
kernel; in a profile of a whole log node under gateway traffic, the protocol's own Python was about 5% of the samples.

| Change | Effect by itself |
|---|---|
| A 30 ms tick instead of a 10 ms one, and no status after a writer's own blob or replay sync | Idle: 0.067 to 0.037 cores for each process |
| One mailbox for each writer thread. A shared `SimpleQueue` woke two threads for each job. | 12 to 19% fewer context switches; CPU within the noise |
| Keep freed heap memory (`retain_freed_memory`) | Page faults and `brk` were 13% of a profile. Three alternating pairs: 5.0, 5.0, 4.3 cores before and 5.1, 4.1, 4.3 after. |
| GIL switch interval of 0.5 instead of 5 ms | None on an otherwise idle loop; it bounds a write's wait behind a long Python callback |
| `ingest.group_commit_ms = 20` | 1.1 cores less, for 5 ms more mean wait |

Considered and not built, because each costs latency for less than a longer commit interval gives:

- The writer syncs before it pushes, and the push carries its status: two of nine events fewer, but the syncs are in series.
- The third replica writes lazily: the acknowledgement waits for the slower of two disks, not the second of three.
- Linux AIO from the event loop: no threads, but `io_submit` blocks on the file system journal, so a slow disk would stall
  frames.

## The attempt to halve the CPU

It failed. One shard takes 1.3 to 1.5 cores in the storm, and 1.0 to 1.2 with a tenth of the readings. No stage dominates:

| Stage | Share in the storm, % |
|---|---|
| Applying readings to the table | 17 |
| Acknowledgements, nearly all in the kernel's `send` | 14 |
| RPC | 12 |
| Reading batches | 10 |
| Frames | 10 |
| Event loop | 9 |
| Disk writes | 8 |
| Replication protocol | 7 |
| Thread hand-offs | 6 |
| Validation, packing, checksums | 8 |

All rows below are prototypes on one shard of a busy machine, compared by their ratio to the gateways' CPU time. None is in the product.

| Change | CPU, by itself | Why not |
|---|---|---|
| Two copies, with the third replica on standby | −20%, and −34% of the bytes | With an active replica paused, frames stopped for 3.0 s instead of 0.15. It needs streams that a replica can join midway, and leaves single copies after one lost disk. |
| A group commit every 50 ms (`ingest.group_commit_ms`) | −16% | The median acknowledgement rises from 16 to 36 ms, and the as-of lag must follow |
| One writer for each shard | −16% | It saturates with TLS: p99 310 ms |
| A table on two replicas only | −5% | A failure leaves one table |
| Two copies, one writer and 200 ms flushes together | −38% | All of the above |
| io_uring for gateway sockets | 10.9 instead of 12.1 µs a batch | Its Python binding is an alpha |
| The three writers commit at the same moment, so that their pushes and statuses share wake-ups | +2% | Within the noise; one run of a normal day |
| The same, and statuses wait up to 1 ms for the other writes | −1% | Likewise |

I had expected the last two to gain 10 to 15%, since a node wakes about 750 times a second. The remaining ideas each change what a gateway or an
operator sees: acknowledging two batches at once would halve the sends, and delay every other acknowledgement by 100 ms.

## Memory that seemed to grow

The storm's report showed 2 to 3.6 GiB of growth per minute. It compares two samples 22 s apart, so I sampled every process
instead. In the full storm a log node reaches 350 MiB within 15 s and stays there. The growth came from the history and what-if
nodes, which reached their peak only with their first large requests, and from history scanners, which alternate between 293 and
350 MiB. In a run of 400 s on 3,800 buses and a starved machine, every server process stepped up now and then and was level over
the last minute, except a scanner, which doubled to 620 MiB near the end, probably on its first compacted segments. I found no leak. A full-size run of 450 s agreed: the log nodes stayed at
6.6 to 6.8 GiB until compaction began, whose child processes then added about 5 GiB.
