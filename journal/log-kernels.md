# The log nodes' kernels wait for memory

## Problem

In the storm, log nodes and their scanners took 7.4 of 14.5 cores. A profile by CPU time of the full storm (`experiments/log_shard/profiler`, seed 62201, 24 virtual
AMD EPYC cores beside other load) gave, in thousandths of a core for all four shards:

| Work | Takes | Limit | The limit consists of |
|---|---|---|---|
| Write 60,000 acknowledgements a second | 720 | 560 | The kernel's 9.4 µs, of which half is the gateway's side of loopback |
| Poll and read as many batches | 660 | 330 | The kernel's 5.5 µs |
| Validate and pack 20M readings | 360 | 100 | About 70 instructions for each, at 4 a cycle |
| Apply 5.5M newest readings to three tables | 700 | 190 | 70 instructions and 0.7 cache lines for each, with misses overlapped |
| Detect steps | 190 | 50 | The same, once |
| Fuse 1.3M sensors, 6 times a second | 510 | 90 | 45 instructions and 30 bytes for each |
| Scanners: a past state each second, summaries, the breaker index | 1,270 | 450 | Three more passes |
| Disk threads, with the page cache of the scanner's replica | 450 | 300 | |
| The result shard | 330 | 100 | |
| Replication, messages and timers in Python | 1,300 | 300 | 1,000 messages a second at each shard |

The limits are estimates. [The earlier account](log-costs.md#what-failed) took the kernels for bound by instructions. `perf`'s samples by instruction, with the
machine code of the running process, showed otherwise on this processor: about half of the time of fusing, applying and detecting steps was on loads that miss the 1 MB of L2.
The largest single one was the decoder's `is_breaker[wire_index]`, which also decides a branch.

## Changes

`experiments/log_shard/measure_kernels.py` passes one shard's storm through the kernels, and prints digests of entries, frames, steps and summaries. **All digests are unchanged**,
and frames and steps also equal the earlier code's on the traffic of `field_small`, `smoke` and `bad_telemetry`, with suppressions. Figures are thousandths of a core, from pairs that ran at the same time on one core beside other load; unchanged kernels differ by up to 13% within a pair, to the disadvantage of the run that ends first.

| Kernel | Before | After | Change |
|---|---|---|---|
| Fusing while requests wait | 97 | 41 | One area passes through exclusion, fusion, noise and vote while it is cached. Members are stored by gateway with their limits of age, so a skipped gateway costs nothing. Before, each call scanned every slot and quantity. |
| Building after the last flush | 62 | 44 | The same, and breakers' slots are prefetched |
| Steps | 35 | 20 | Only the heads of runs are decoded, since no older reading can be a sensor's newest. The next batch's sensors are prefetched. |
| A serving table | 72 | 54 | The next batch's slots are prefetched, and readings go straight into them. Buckets are a ring. |
| A standby table | 43 | 28 | The same gave 47 to 34. Areas then advance in staggered steps of 0.48 s, and batches are sorted by area. |
| Summaries | 47 | 37 | Slots are prefetched, and only a position needs the sensor's status row |
| The breaker index | 18 | 14 | The decoder prefetches `is_breaker`, and its codes share one base address |

**The ring.** A breaker sensor had its 12 newest non-empty buckets in a list, so every 0.52 s a report moved 288 bytes, and a past table searched the list for each report. A frame needs only the buckets of the last 5 s
and the last position before them. So buckets are now indexed by time, with all sensors of one period adjacent, and an evicted one leaves its last report in one word. Maxima commute, so the order of arrival still has no effect.

**The staggered steps** cost a hedge: a replica that takes over an area applies 1.0 to 1.5 s of its readings instead of 1.0, at two thirds of the time for each.

**A scanner reuses its table's memory.** This virtual machine reports free pages to its host every 2 s. Touching 50 MB of new memory took 3 ms in most tries, but 84 to 129 ms in 4 of 18.

## In the full storm

The same profile, one run each. Stages that were not changed differ by up to 15% between these runs.

| Thousandths of a core | Before | After |
|---|---|---|
| Fusing, and breakers' evidence | 480 | 230 to 270 |
| Applying pending batches | 590 | 350 to 380 |
| Steps | 190 | 90 |
| Scanners | 1,260 | 1,090 to 1,120 |
| of which storing a past table's readings | 211 | 197; 136 with reused memory |
| **Log nodes, as the benchmark reports them** | **7,150** untraced | **6,760 and 6,850**, with about 650 and 250 of the tracer |

So the kernels lost about 0.7 cores. Another traced pair on this machine, with a stalled disk and 8% more versions afterwards, fell only from 7.05 to 6.74. **On the quiet benchmark machine, three traced pairs showed no gain** (7.95 to 8.09 cores before, 7.93 to 8.10 after; a disturbed run is omitted),
with other changes between the commits. The cause is not known. The target of 2.5 cores less is missed: system calls for each batch take 1.2 cores, and messages and syncs for each entry about 2.

## Hard cases

One shard (`measure_shard.py`), old and new at the same time on separate cores, one pair each, with all changes together:

| Case | Before | After |
|---|---|---|
| The storm on 0.63 of a core for all three replicas: readings stored each second; retries | 1.72M; 12,104 | 2.52M; 7,318 |
| 300 gateways that flush every 10 ms: cores; acknowledgement p99, ms | 1.09; 42 | 0.96; 34 |
| The storm with TLS on one core, while all gateways shake hands: readings stored each second | 1.69M | 1.76M |

A late node reads several batches at once, and each then took the path through Python; one kernel now takes up to 32 from a read, also after TLS has decrypted them. Each late clock request
also computed a median over all gateways, an eighth of a starved node's time in one profile.

**Handshakes remain the limit in a reconnection.** One takes 0.5 ms of the event loop and 4 ms of a thread, nearly all for the host's choice of P-384. A niceness of 6 for those threads (`experiments/handshake_niceness.patch`)
gained nothing on a normal day on one core: acknowledgements took 464 / 3,045 ms at p50 / p99, against 401 / 2,523 without it. With TLS a batch costs 12 µs more, nearly all inside OpenSSL, and the full storm fills 24 virtual cores (651 / 1,230 ms).

## Not built

| Option | Estimate for the storm | Why not |
|---|---|---|
| Vector instructions for fusing or decoding | Under 100 | I had planned them first. The samples showed that loads, not arithmetic, took the time, and a gather costs as much as scalar loads. |
| Integer minima and a prefetch in validation | 0 | Built: Numba had compiled the minima of unsigned times as floats, but the time did not change |
| A queue of pending batches for each area | 30 | The scan of 15,000 takes 60 µs |
| No table on the writer | 150 | It would rebuild from the log just when a follower has failed |
| Commits every 30 or 40 ms | 200 to 400 | Continuous steps would wait 5 to 10 ms longer |
| Edge-triggered polling | 45 | Every socket is polled twice for each batch, but the end of a stream would need its own path |
