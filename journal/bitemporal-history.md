# Bitemporal history

## Problem

State (T, K) must come from the same frame and estimation code as a live version, contain nothing that K did not know,
and take under 2 s at one new query per second, in a storm, on about 2 cores, without delaying the live path.

The frames are the hard part. An on-change breaker needs 16 s of lookback, and a reading can be 8 s late, so the entries
that overlap one query hold 24 s of traffic: 480M readings and 4.8 GB, for 1.4M values.

Unless a table says otherwise, figures are CPU time for all four shards of a recorded storm (38,000 buses, 20M
readings/s, 26 s), with the files in the page cache, on a busy shared machine where repeated runs varied by a factor of 1.6.

## Where the scan runs

| Option | Result |
|---|---|
| A low-priority thread in the log node | Not built. Descheduled while it holds the GIL, it would stall acknowledgements. At normal priority it competes with them for the core. |
| Send the entries to the history node | Not built: gigabytes per query. |
| **A child process that reads the replica's files** | Chosen. The log node sends only cuts and the index of its open segments. It costs about 250 MiB, so it runs on one replica per shard, which also keeps one page cache warm. |

## Building the frames

| Step | Core-seconds per query | Background cores |
|---|---|---|
| Read newest first, and thin each entry before the table sees it | 2.4 to 4.6 | 0 |
| Summaries; a batch is read again if its time *range* includes T's period | 1.5 to 2.0 | 0.5 |
| A bit mask of the periods in which a batch has readings; payloads joined to 256 KiB, not per segment | 1.1 to 1.2 | 0.5 |
| Reused memory without huge pages; one pass for both outputs | 0.8 | 0.4 |
| Packed batches; summaries of blocks instead of segments; a separate section for readings that the next period replaces | 0.7 to 0.8 | 0.4 |

**Stopping early does not work.** That was the plan: every sensor reports within 2 s, so stop once all are found. In a
storm some gateway of every shard is silent, and entries mix gateways, so the scan always runs to the end.

**Snapshots of the table** were not built. A snapshot is valid only for cuts that contain its own, and the 8 s of entries
that arrive after T would still have to be read.

**A summary** reduces a block of 128 entries (2.6 s) to each sensor's newest reading per 0.52 s period of event time, and the first
and last report of each breaker position. It is about 6 MB a second for a shard in the storm. It is in the ordinary batch format and passes
through the ordinary table, so there is no second implementation of frames, and a random test compares it with the plain
scan. Since readings form a set, a summary is valid in every cut that contains the block. Only the period that contains
T needs raw batches, which the summary lists as checksummed byte ranges.

I guessed that late readings travel in batches of their own. They share a batch with punctual ones, so a fifth of all
batches span seconds; hence the bit mask. I also guessed that the 13 ns per reading of summarizing were mispredicted
branches. Removing the branch gained nothing measurable; the variance was the kernel clearing fresh huge pages.

Summaries are a cache in unnamed files, not part of the log: they would add 1.3 bytes to a budget of 6 per reading.

| One shard | Core-seconds |
|---|---|
| Storm, with summaries | 0.12 on a quiet machine, 0.17 to 0.2 on a busy one |
| Normal day, with summaries | 0.11 |
| Storm, compacted in format 1 | 7 |
| Storm, compacted in [format 2](compaction.md#row-groups-for-past-states) | 0.7 to 1.1; up to 1.5 if K's cut ends inside the segments. Up to four threads share it. |
| Normal day, compacted in format 2, with the cut inside the segments | 1.1 |
| Finding the segments among 100, 1,000, 10,000 and 100,000 | 0.9, 0.8, 0.7 and 0.9 ms |

A storm query still reads 7M readings of each shard to keep 0.65M. Reading 1.7M fewer, through the separate section, gained
less than the machine's noise: thinning, the table and the frames each take a quarter, and page faults in the new table
a tenth.

### Why 24 one-core shards timed out

Two causes multiplied. Summaries were made of sealed segments that had filled within 20 s. With a sixth of the load a
segment takes 23 s, so none was ever summarized, and every query read 24 s of every shard. The scanner did that at
niceness 15, whose weight is 3% of a core that the log node and its network already filled. Both were found by reading
the code against the load figures, not by a trace. Blocks are now summarized in open segments too, and the niceness is 6.
Indexing used to hold the scanner for up to 0.3 s; it now runs between requests, one block at a time.

That first version had a trap. At 70M readings/s on 25 saturated shards, queries were still refused 30 s after the load had
ended. The likely cause: waiting scans always went first, so a scanner that had fallen behind made no summary again, and
history nodes computed states whose callers had long gone. The blocks that a scan missed now get as much time as the scan
took, and a state that has waited 10 s is refused.

### The background reads

Writes bypass the page cache, so summarizing reads the storm back from the disk: 200 MB/s, and 105 with packed batches.

| Option | Verdict |
|---|---|
| Buffered writes on the scanner's replica | Not built. It costs that replica [four times the CPU and up to 324 ms in acknowledgements](log-write-path.md). |
| The log node pipes entries to the scanner | Not built. The batches of T's period would then come from the disk, about 80 MB in 10,000 reads for each query, which at one query a second saves little. The sequential read is what keeps them in the page cache. |
| Summarize only while queries arrive | Not built. The first console to open in a storm would read 10 minutes, 60 GB, at once. |
| **Read once, and pace what is not recent** | Chosen. A restarted scanner used to read its 10 minutes as fast as it could. |

That choice was later reversed. The read-back was a fifth of the disk's traffic, whether or not
anyone asked a question. The log node now copies each live entry into a ring buffer that it shares with its scanner. The ring holds three segments, because
the breaker index waits for a segment to be sealed. A job lists the ring's entries with their checksums, so no lock is needed: an overwritten entry is read from the
disk. On one shard, the scanner's reads fell from 25.1 MB/s to 0, and packing the summaries took their writes from 6.5 to 3.8 MB/s. A query now pays for its own
reads. I first prefetched only its spans, 32 at a time, and one shard's scan went from 143 to 372 ms at the median and from 191 to 1,499 at p90: blocks that a cut divides are read
backwards, which the kernel does not read ahead. With both prefetched 2 MiB ahead it took 273 ms against 202 (p90 754 against 430; one run each, side by side on a busy machine).
A sixth of that is waiting for the disk; the slower decoding of format 3 is probably the rest. With one query a second the shard read 10 MB/s instead of 25. Keeping the summaries in memory too would take 2.3 GB for each scanner.

The first option has since [replaced the ring](log-costs.md#bytes).

## The estimate

| Option | Result |
|---|---|
| Keep the estimator's warm start between queries | Refuted on paper: the previous query may have known more, and its verdicts leak. |
| Start from the voltages of a nearby state | About 20% faster, before the cost of fetching and decoding that state. The prototype also lost a third of the flows to unknown, which was not diagnosed. |
| Estimate only the requested areas | Not built: two answers for one (T, K) would disagree on their ties. |
| `Estimator.reset()` and an exact flat start | 1.2 to 1.4 s in 4 to 8 rounds, each with covariances. A trip with late gateways took all 22 rounds and left 40 of 160 flows unknown. |
| The same, with covariances only when weights change | About 0.85 s; sigmas moved by up to 50% |
| **A flat start to the live tolerance** | Chosen. 0.81 to 0.91 s in 2 to 4 rounds, timed alternately with the exact one, and the same RMS error on ten states to 0.001 MW. Most of the exact rounds served currents close to zero, which live versions omit too. The trip takes 2 rounds and leaves 22 unknown. A test checks that a query leaves no trace. |
| Four threads that exchange boundaries as workers do (`experiments/threaded_history_estimator.py`) | Worse: 1.1 to 3.8 s and 2 to 4 times the CPU. Tens of thousands of short kernel calls hand the GIL back and forth. It was measured on a saturated machine, which exaggerates that. |

Of what remains, 40% is the areas' screening, 17% the merge tree and 6% the encoding. A live version costs about half as
much, which bounds what any warm start can gain. A node now estimates a silent and a normal grid as it starts: building their
matrix structures made the first query half as long again, and looked like a leak of 0.6 GiB.

Two rules were refuted before any code. *Answers are write-once in the log*: the log has no order, so two nodes would store
different answers; a compare-and-swap in the metadata store chooses. *Recomputing gives the same bytes*: not across
processors and upgrades, and not for T equal to K's as-of time, whose verdicts were carried from earlier versions.

## Breaker events

The console asks for 10 minutes every 3 s, which is 120 GB of a storm.

| Option | Result |
|---|---|
| Compare consecutive versions | Not built: it has the versions' times, not the events', and never sees a replay. |
| A list of changes, kept at ingest | Refuted on paper: a late `open` splits a run of `closed` at a report that the list has dropped. |
| **Runs per block of entries, expanded where another block interrupts them** | Chosen. Exact in a random test against all readings. 0.1 cores in the background, and 70 MB per shard for 10 minutes of storm. |

## On a cluster

`experiments/measure_history.py` asks for new (T, K) pairs, open loop, one in ten as whole-grid JSON. These runs used two
history nodes and a stored storm, with the gateways and workers stopped. The 32-core machine had a load average of 35 to
50 from other work.

| Run | p50 | p95 | Cores of history nodes and scanners |
|---|---|---|---|
| 1 query/s, after 30 earlier queries | 0.89 s | 1.8 s | 1.2 |
| 1 query/s, the first 30 after a restart (twice) | 1.1 and 1.7 s | 4.5 and 3.7 s | 1.2 and 2.0 |
| 1.8 queries/s (twice) | 15 and 16 s | 26 and 33 s | Saturated: a state took 1.1 core-seconds of estimation |
| Breaker events of the whole 28 s, every 3 s | 0.02 to 0.11 s | 0.15 to 0.83 s | |

A history node levels off at 1.3 GiB and a scanner at 0.3 GiB. The slowest estimates, 3 s, were of times at which all
gateways had just fallen silent.

Beside live traffic (`gridtwin bench`), none of which reported a P8 or P9 violation:

| Run | `history_p95_s` | `late_reading_delay_s` |
|---|---|---|
| 4,000 buses, 1M readings/s | 0.76 | 0.41 |
| The storm, before summaries | 4.8 | 3.1 |
| The storm on a quiet machine, with the log in memory | 2.7 | 1.7 |
| The storm on a quiet machine whose one disk could not sustain the writes (three seeds) | 7.5 to 11.5 | 3.8 to 8.8 |
| The storm, twice, on a machine so saturated that the live estimate missed its own targets | 26 and 27 | 5.9 and 15.5 |
| Reconnection, one history node, exact estimates | Timed out | 17 |
| Reconnection, one history node, live tolerance, on a busy machine | 6.0 | 2.1 |
| The storm, live tolerance and blocks, on a busy machine with the log in memory | 1.5 | |
| The storm on 25 shards of one-core machines that were 73% busy (the busiest 98%), with four history nodes | 3.9 | 2.5 |
| The same shards at 50M and 70M readings/s, some of them saturated | Timed out | |

Low priority does what it should on a saturated machine: history starves first. The timeouts during replay had nothing to do
with replay. That scenario had one history node, and an exact estimate took over a second, so at one query a second the
queue only grew. With the cheaper estimate that node was still busy or waiting for a core all the time, so the scenario now has
the default of two. In the storm, history nodes take 0.86 cores and scanners, by the figures above, about 1.1; the aim of one core in all is missed.

A slow request used to be hedged only by time. One test run then hung for 120 s with a history node paused. A transient
refusal by the healthy node, such as a killed scanner causes, sent the request on to the paused one. Requests to history
nodes and scanners now probe their node every second, and a node that misses the load probe is not asked while another
answers it. A test reproduces that sequence, and the cluster test passed 40 times in a row on a busy machine, each within 3.3 s.

The benchmark once reported that late readings changed the error by factors of 1.08, 0.95 and 0.91. The measure was at fault:
it compared a live version, which has memory, with a past estimate, which has none. Two past estimates of one T differ
consistently: flows' RMS errors fell from 0.069 to 0.067, 0.074 to 0.070 and 0.067 to 0.064 MW. The gain is small because
the storm's late readings carry no steps. Where they carry news it is large: for a trip whose gateways were late (120 buses),
they took the flows at T from 22 of 160 unknown and an RMS error of 2.4 MW to none unknown and about 0.05 MW.

**Not solved:** on one-core machines a state takes a history node a whole core-second, and waits for the busiest shard.
Untried: scanning on the least busy replica, and dividing one estimate among history nodes. Also, a T inside the reconnection scenario's backlog reads 11% of all replay (0.1 s a shard), because an entry
of at least 64 KiB joins gateways that are up to half an hour apart. Smaller entries would triple their number on the
log's event loops. A dense backlog should have one gateway in most entries; that was not measured.
