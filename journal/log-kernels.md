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
so replicas of 0.5.0 give the same bytes. Figures are thousandths of a core, from pairs that ran at the same time on one core beside other load; unchanged kernels differ by up to 13% within a pair, to the disadvantage of the run that ends first.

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

## Not built

| Option | Estimate for the storm | Why not |
|---|---|---|
| Vector instructions for fusing or decoding | Under 100 | I had planned them first. The samples showed that loads, not arithmetic, took the time, and a gather costs as much as scalar loads. |
| Integer minima and a prefetch in validation | 0 | Built: Numba had compiled the minima of unsigned times as floats, but the time did not change |
| A queue of pending batches for each area | 30 | The scan of 15,000 takes 60 µs |
| No table on the writer | 150 | It would rebuild from the log just when a follower has failed |
| Commits every 30 or 40 ms | 200 to 400 | Continuous steps would wait 5 to 10 ms longer |
| Edge-triggered polling | 45 | Every socket is polled twice for each batch, but the end of a stream would need its own path |
