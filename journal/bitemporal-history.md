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

**Stopping early does not work.** That was the plan: every sensor reports within 2 s, so stop once all are found. In a
storm some gateway of every shard is silent, and entries mix gateways, so the scan always runs to the end.

**Snapshots of the table** were not built. A snapshot is valid only for cuts that contain its own, and the 8 s of entries
that arrive after T would still have to be read.

**A summary** reduces one sealed segment to each sensor's newest reading per 0.52 s period of event time, and the first
and last report of each breaker position. It is about 13% of the segment. It is in the ordinary batch format and passes
through the ordinary table, so there is no second implementation of frames, and a random test compares it with the plain
scan. Since readings form a set, a summary is valid in every cut that contains the segment. Only the period that contains
T needs raw batches, which the summary lists as checksummed byte ranges.

I guessed that late readings travel in batches of their own. They share a batch with punctual ones, so a fifth of all
batches span seconds; hence the bit mask. I also guessed that the 13 ns per reading of summarizing were mispredicted
branches. Removing the branch gained nothing measurable; the variance was the kernel clearing fresh huge pages.

Summaries are a cache in unnamed files, not part of the log: they would add 1.3 bytes to a budget of 6 per reading.

| One shard | Time |
|---|---|
| With summaries | 0.12 s |
| Raw, creating the summaries first | 1.6 s |
| Compacted | 7 core-seconds, of which half is Parquet decoding; up to four threads share it |
| Finding the segments among 100, 1,000, 10,000 and 100,000 | 0.9, 0.8, 0.7 and 0.9 ms |

**The compacted storm misses the target.** Row groups are by gateway, which is what makes a reading small, so no time
range can be skipped. Untried: keeping each period's summary in the compacted file, or dividing a query's areas among the
three replicas.

## The estimate

| Option | Result |
|---|---|
| Keep the estimator's warm start between queries | Refuted on paper: the previous query may have known more, and its verdicts leak. |
| Start from the version that was current at T | Not built. It leaks nothing, but it starts from the topology and verdicts that the late readings are meant to correct. |
| Estimate only the requested areas | Not built: two answers for one (T, K) would disagree on their ties. |
| **`Estimator.reset()` and a flat start** | Chosen. 0.75 to 1.0 s in 4 or 5 rounds; 1.2 to 1.45 s for the two of seven times that took 18 rounds. A test checks that a query leaves no trace. |
| Four threads that exchange boundaries as workers do (`experiments/threaded_history_estimator.py`) | Worse: 1.1 to 3.8 s and 2 to 4 times the CPU. Tens of thousands of short kernel calls hand the GIL back and forth. It was measured on a saturated machine, which exaggerates that. |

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

Low priority does what it should on a saturated machine: history starves first. Writes bypass the page cache, so
summarizing reads the storm back from the disk, about 200 MB/s, which a disk at its limit cannot spare. In the
reconnection scenario, the only run with ten times the history, queries timed out behind a full queue; the cause is not
known.

A slow request used to be hedged only by time. One test run then hung for 120 s with a history node paused. The likely
cause is a transient refusal by the healthy node, after which the request waited for the paused one. Requests to history
nodes and scanners now probe their node every second.

Late readings matter where they carry news. For a trip whose gateways were late (120 buses), they took the flows at T from
40 of 160 unknown and an RMS error of 6 MW to none unknown and 0.05 MW. In the storm's steady state they replace readings
of the same value, and the error of the values that both states know does not fall (ratios of 0.75, 1.0 and 1.03).
