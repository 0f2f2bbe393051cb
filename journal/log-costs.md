# What the log's bytes and cores consist of

## Problem

The storm's log nodes took 8.2 cores for a target of 5.5, and the cluster wrote 310 MB/s to a disk that throttles there.

Figures are for one shard (5M readings/s, 1,500 gateways), on 2.1 GHz Xeon cores that were shared with other work. Equal runs differ by 10 to 15%, and the
machine has no instruction counters. The scripts are in `experiments/log_shard`.

## Bytes

| A replica's 22.7 MB/s | MB/s | Bytes per reading | Found by |
|---|---|---|---|
| Values, of which 2.58 bytes are noise | 14.6 | 2.91 | [Packed batches](packed-batches.md) |
| Event times | 6.0 | 1.20 | |
| Wire indices, counts and batch headers | 1.7 | 0.35 | |
| Record headers, and padding to 4 KiB | 0.1 | 0.02 | The segment files |
| The inode and extents: 1.09 blocks for each append | 0.3 | 0.06 | `perf record -e block:block_bio_queue` |

**There is no write amplification to remove.** An append is one write of data, one of metadata and one flush, 60 times a second on each replica. This file system has no
journal; with one, each append also commits a transaction. Allocating ahead saves nothing, because the extent still changes. Overwriting a written file saves 0.1 to 0.2 ms of 0.9, and doubles the
bytes. So three copies cost 272 MB/s in the storm, and no coding that keeps the values can go below 155.

The scanners' 5 MB/s each are summaries, which are never synced. What the sum of writes had hidden is their **reads: 14 MB/s each, or 15% of the disk's traffic**.

| Option | Result |
|---|---|
| **The scanner's replica writes through the page cache** | Chosen. Reads fell from 14 MB/s to 0, and the ring buffer of 192 MiB is gone. An append of 440 KiB takes 360 µs of CPU instead of 170, and 1.05 ms instead of 0.9. |
| A larger ring buffer | It counts as the node's memory, and helps for seconds |
| The third replica syncs every 100 ms | Not built. It saves 27% of the flushes and no bytes, but the writer serves no frames, and both followers need their own sync to show an entry. |

Buffered writes had been [rejected](log-write-path.md) for four times the CPU time. That was a prototype with three writers; Linux now has large folios for ext4, and only one replica pays.
On an older kernel it will pay more. A kernel may also write a whole folio again, so that replica can rewrite synced blocks with the same bytes; the other two never do.

## Cores

Thousandths of a core in `quarter_storm.toml`, from `perf` and py-spy:

| Process | Before | After | What remains |
|---|---|---|---|
| Writer | 710 | 610 | Sending acknowledgements 120, packing 90, reading 60, the standby table 55, validation 30, the disk and pushes 60, other Python 190 |
| Each follower | 340 | 295 | The table, steps and frames 155, Python 65, the kernel and libc 45 |
| Scanner, with a query each second | 440 | 320 | Queries 170, summaries 100, the breaker index 30 |
| Sum | 1,830 | 1,520 | |

**The full storm has not shown this gain.** Its log nodes took 8.4 cores before, and 8.5 in two single runs after; a normal day went from 4.5 to 4.4. The cause is not known. Those runs also
had a rebuilt frame service, as has the second run above, and contingency analysis on the idle hyperthreads, which raises every other thread's CPU time. On a saturated machine the gateways
also spread over all three replicas, which triples the entries. [Keeping them at the writer](one-writer.md#bursts) saved 0.5 cores.

I had expected the entries' Python to be the largest item, as it was with three writers. It is **decoding**: three tables,
step detection, summaries, the breaker index and the queries each parsed every run of every batch.

| Change | Gain by itself |
|---|---|
| [Format 4](packed-batches.md#format-4-heads-first) | Each of about eight passes takes 2.7 instead of 5.5 ns for each reading, and packing about 3 ns more. The breaker index fell from 49 to 29, and a query from 211 to 177 ms. |
| Fewer objects for each batch: slots, no stored bound methods, one copy less, and 64 reads in series | 440 to 400 for the writer on a normal day. No gain was measurable with TLS. |
| Standby areas advance every 60 ms instead of 15. Each advance scanned all 15,000 pending batches. | Not in the table above. A shard without frames: 1,080 to 880 and 900, or 8% by the ratio to the gateways' CPU time. |
| A summary's slot is one word, which `max` updates | Summaries 138 to 112, on a slower occasion |

### The port's limit

`measure_port.py` does nothing but read and acknowledge. It takes 13.5 µs for each batch, and 25.5 with TLS: 200 and 380 thousandths of a core. The writer takes about 240 and 450,
so compiled system calls could gain 0.15 cores in the storm. Only fewer acknowledgements would gain more, and those [delay a failover](gateway-port.md).

With TLS, a shard on a normal day takes 0.98 cores instead of 0.65, and 1.48 while its gateways open their standby connections. A handshake's 4.2 ms are mostly three multiplications on P-384,
of 1.0 ms each; the signature takes 0.04 ms. The host's OpenSSL configuration prefers that group, and the product does not override a host's policy. Resumption would still exchange a key.

## What failed

| Attempt | Result |
|---|---|
| Prefetch a summary's slots; filter a query's readings without a branch | No gain. I took both loops for bound by memory, and they are bound by instructions, at about 5 a nanosecond. |
| A first pass of validation that only surveys a batch | 3.9 to 3.5 ns for each reading, for a second copy of the rules |
| Keep LLVM from unrolling or vectorizing the packer's short loops | No gain |
| All reads, then all decryptions | 6.3 to 6.0 µs, and none with TLS, in the bare loop |
| Store a batch that is wholly due straight into its slots | No gain. Of the table's 10 ns for each reading, decoding takes 4.5, the slots 3, the buckets 1.5 and the scan of pending batches 1. |

Estimated from the profile and not built, in thousandths of a core for each shard: the breaker index from the summaries' pass (20), skipping a summary's batches whose sensors all have newer readings (10),
slower heartbeats between the followers (8), and no table on a writer whose followers are both healthy (55). The last makes a double fault wait for a rebuild.

## Entries, batches and cache misses

`experiments/log_shard/profiler` samples by CPU time; py-spy had charged waits for a core to whatever woke another thread. Pairs below ran **at the same time** on the same three cores, with
375 gateways and 1.25M readings/s each. Two equal runs then differ by 1 to 2%, also at a load average of 80.

A load that misses the 2 MB of L2 takes 130 to 170 ns on this machine, whose L3 is shared with other guests. Nearly half of the interpreter's own time in a gateway process is the first load of an attribute. So an
entry of any size costs its writer 2.2 ms with TLS, and each follower 1.25 ms, of which 0.4 is the synchronous write. No line of that has over 7%.

| Change | Gain by itself |
|---|---|
| Several busy writers commit every 30 or 40 ms instead of 20 | With gateways on all three replicas, 0.77 to 0.61 and 0.72 to 0.56 cores. The median acknowledgement takes 10 ms longer, and the p99 as long as before. One writer is unaffected. |
| `read` and `write` for 64 sockets in one kernel; a whole batch on a plain connection needs no Python | 3% of the writer, in one pair. TLS shares only the reads. |
| One kernel for the clock checks of prompt batches, instead of about 25 NumPy calls; usage notices travel with the load report | The checks had been 0.2 ms of each entry, and the notices 1 to 2% of each node. Not measured singly. |
| Huge pages for dense memory, renewed every 15 s | 2.5 to 4.8% of each node, in five pairs |
| All of these | With one writer, 0.476 to 0.434 and 0.445 to 0.406 cores: 9%. With TLS and 250 gateways, 12%, 4% and 5%; in a fourth pair on starved cores only the new code's gateways spread, and it took 11% more. |

A full storm in the middle of these changes had 7.9 cores of log nodes, within the range of 7.8 to 8.4 before them. **The target of 5.5 is out of reach of changes like these.**

Not built, with the estimate for the full storm:

| Option | Cores | Why not |
|---|---|---|
| No table on the writer | 0.3 | After a follower's failure, the writer would read 21 s of its log at the worst moment |
| Commits every 40 ms for one writer too | 0.4 | Attempts that are not urgent would wait 10 ms longer |
| Vector instructions for validation and packing | 0.25 | Packing takes 11 of its 17 ns for the older readings of runs, which have six on average |
| A disk thread without the GIL | 0.15 | The event loop waits for the GIL about once for each entry, but is preempted three times as often |

A past state's scan has no large item either: of 100 ms for half a shard, thinning takes 30, reading 25 and the table 18.
