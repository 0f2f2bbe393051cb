# Stalled disks

## Problem

On many hosts the storm's p99 was 0.5 to 1.3 s, and traces put that tail in syncs (K73). Two copies commit an entry, so one stalled disk should cost
nothing, and a stall of a shared disk should cost its own length. Neither was true.

## Method

The scripts are in `experiments/log_shard/stalled_replica`. Every figure is from **one run**, on 24 cores of a virtual machine that had other load on its other 8 and on its disk.
Quarter storms (one shard at the storm's full rate, seed 62101) ran three at a time, on 8 cores each.

| Script | Fault |
|---|---|
| `run.sh` | One replica's writes and syncs sleep for 2 s in every 4; the replicas take turns |
| `stall_device.py` | The whole cluster, etcd included, is on a loop device in memory that stalls or is throttled. A stall lasts about 60 ms longer than requested, so its throttle works in pulses. |
| `measure_queue.py` | The log alone, on an emulated disk with one queue and a smooth rate |

## One replica stalls

| Freshness p50 / p99, ms | No stall | Stalls, before | Stalls, now |
|---|---|---|---|
| Quarter storm | 147 / 234 | 202 / 561 | 159 / 277 |
| `storm.toml`, 32 s, seed 62103; two followers, a writer and a result replica | 227 / 392 | 253 / 712 | 232 / 373 |

The full storm's "before" is `9e68dd53`, which also lacks that hour's other changes. There were three causes.

1. **A replica showed an entry only after its own sync.** Its frames waited for the watermark until a hedge reached a standby, which first had to apply a second of readings. The client then returned
   to the usual replica, and paid again. A committed entry is on two disks, whichever they are, so it is now *delivered* to the table as soon as it has been received. Scans read such entries from memory.
   Only history's scanner, which opens the files itself, and sealing, archiving and backups still wait for the replica's own sync.
2. **The windows were shorter than the stall.** Pushes stopped 16 MiB (0.7 s) ahead of a peer's sync, and a writer refused gateways at 32 MiB, which scattered them over the shard. A status now also reports
   what has been received. The window follows that, and the queue for the disk has a limit of its own, 96 MiB.
3. **Every node's event loop set a file's time** at each poll of the head, to keep its copy of the model. This machine's file system has no journal, so no benchmark could show it. On ext4 with a journal,
   all 12 nodes other than etcd stood still during stalls, 63 times in one run. It now happens in a thread, and a second run with 45 stalls found no blocked loop (`REPORT_BLOCKED_LOOPS`).

| Considered | Why not |
|---|---|
| A stalled replica declines frames at once | Each onset still costs the standby's 50 to 100 ms, and the sequencer's step detection moves too |
| A larger `window_bytes` | A replica that has restarted would also have to fetch that much before it could acknowledge anything |
| Deliver without queueing the write, once the queue is full | It would serve frames from a dead disk for ever, and needs a second index for each stream. A longer stall costs one failover instead. |
| The writer reports every commit to the slower follower | A third more statuses, for at most one commit interval at a stall's onset. It reports only to a follower that has missed a whole entry. |

## A shared disk stalls

I expected the sequencer's deadlines or an etcd election to prolong a stall. No worker lost its areas, and **most of it was the gateways:** after 200 ms without a response, each switched to another replica
and sent its batches again. That doubled the bytes on the disk that was already behind, and tripled the entries until they had gathered again. On a throttled disk it sustained itself.

No replica can be faster while all three have the entry and wait for their disks, and the received counts tell a node exactly that. It then sends SyncPending every 100 ms, which restarts the gateway's timeouts.
A node that is paused, cut off or missing a peer sends none, so failover is as fast as before.

| Quarter storm on one device | Freshness p50 / p99, ms | With SyncPending | Acknowledgement p99, ms | With SyncPending | All gateways at the writer, % |
|---|---|---|---|---|---|
| No stall | 167 / 277 | | 73 | | 97 |
| Throttled to 85 MB/s, for a demand of about 75 | 733 / 3,229 | 306 / 913 | 5,865 | 214 | 36, and 97 |
| 0.2 s in every 5 † | 186 / 626 | 160 / 488 | 271 | 239 | 72, and 97 |
| 0.45 s in every 5 | 258 / 1,136 | 177 / 698 | 555 | 528 | 21, and 89 |
| 1.05 s in every 8 † | 362 / 1,658 | 192 / 1,306 | 1,925 | 1,206 | 41, and 74 |
| 2.55 s in every 12 † | 488 / 4,903 | 241 / 3,000 | 17,010 | 3,197 | 38, and 39 |

† The later run also had the first form of the pacing below. At 0.45 s that made no difference (181 / 705).

p99 is now about the stall plus the usual p99. The last row is K55: the late acknowledgements had narrowed each gateway's window, until its flushes were old enough for the replay channel and waited there for credit.

With two sequencers, a journal and all changes, nine stalls of 0.55 s gave 164 / 719 ms, and no takeover.

## The third copy yields

On a shared disk near its limit, a version's syncs queue behind three copies of the readings, of which two suffice. So while three writes in a row have taken 8 ms more than twice the fastest, or one has stalled,
a stream's writer leaves each entry to its peers. It writes its own copy after the commit, a 32nd of the backlog at a time, with pauses. It writes at once if the backlog is 2 s old or 48 MiB, if a peer is silent or behind,
if the peers share a failure domain, or if nothing has been committed for 40 to 200 ms. No byte is saved, and an acknowledgement means what it did. **The price is a third copy that is up to 2 s late on a congested disk.**

| Emulated disk, for a demand of 71 MB/s | A part and a manifest, p90 / p99 in ms, two runs: without | With | With, but no pauses |
|---|---|---|---|
| 90 MB/s | 57 / 80, 57 / 91 | 49 / 55, 52 / 56 | 52 / 61, 55 / 62 |
| 78 MB/s | 211 / 386, 166 / 247 | 119 / 167, 90 / 106 | 87 / 98, 84 / 100 |
| 110 MB/s, and 55 for 1 s in 4 | 401 / 537, 440 / 640 | 110 / 216, 127 / 314 | 136 / 228, 159 / 387 |
| 110 MB/s, and 5 for 0.2 s in 4 | 172 / 383, 176 / 316 | 53 / 264, 91 / 300 | 76 / 291, 66 / 228 |

At 78 MB/s the runs ended with about 40 MB of the third copy unwritten, so a longer run would gain less. The pauses gain about as much as they lose.

A quarter storm on the device of 85 MB/s had a freshness of 274 / 513 ms with it, and 291 / 712 without, side by side. The first form took one slow write for congestion, and raised the median:
321 / 705 against 306 / 913, and at 100 MB/s 246 / 513 against 208 / 544. Single slow writes are mostly waits for a core or the GIL; in full storms they hit one node at a time.

In a full storm on the machine's own disk, no writer met the condition. That run had 300 / 544 ms, against 227 / 392 for the same seed without pacing 25 minutes earlier. The workers' own phases were 35 to 65% slower too,
so I blame the machine, but the two did not alternate.

I first meant the three replicas to sort this out themselves: whichever found its next entry committed would slow down. On one queue they stay in step, so none ever does. The writer knows both peers' counts at once.

## Bytes and syncs

| Of about 300 MB/s | MB/s | Finding |
|---|---|---|
| Readings, three copies | 272 | [Padding and metadata are 2%, and the noise alone needs 155](log-costs.md#bytes). The best [prototype](packed-batches.md#format-3-every-series-is-a-run) saves 5% more. |
| Results, three copies | 24 | |
| etcd, catalogs | about 4 | |
| History's summaries | 0 here | They are never synced, and this machine keeps dirty pages for 600 s. With Linux's default of 30 s they would add 20 MB/s, in bursts of about 100 MB. Not measured. |

Those are the earlier entries' figures; I found nothing worth its CPU time to remove. The device sees about 4,000 writes a second, four for each append.

A step still waits for four syncs in series: its flush, the part, the swap and the manifest. In a quiet quarter storm the last three take 3.8, 7.9 and 3.2 ms. **None was removed.**
The manifest's [could overlap the swap](metadata-load.md#the-commit), if `metadata restore`, a restore from a backup and a cold start all adopted the logged proposal with the highest term. That is 3 to 8 ms on one machine and 16 on nine.

## What stands in the way

- **A shared disk at its limit.** At 85 MB/s for a demand of 75, store and commit still take 81 ms at the median instead of 31, because each sync is three requests that wait in one queue.
- **A stall of a shared disk over 0.33 s** reaches the limit of pending bytes, so gateways are refused. Versions were late for another 0.5 to 3 s; the causes were not separated.
- **A stall of one replica that outlasts its queue** costs one failover. With stalls of 8 s, a quarter storm had 160 / 572 ms and a longest gap of 409 ms.
- **etcd's leader.** A stall of its disk should cost one election, of 200 to 400 ms. Not measured.
- **Log lines** are still written by the event loop. A healthy node writes few.
