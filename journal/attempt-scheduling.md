# When attempts start, and how far their as-of time trails

## Problem

In `storm.toml`, a sample of median freshness spent 50 to 80 ms waiting for the next as-of time, and 120 to 200 ms in the lag. Two controllers made the tail:
an extra lag that was held for 3 to 24 s after late gateways (the whole lag reached 1,613 ms at p99), and a pacing for searches that was held for 4 s
and slowed 37 to 79 of 185 versions. Neither could be deleted: with a fixed lag, a disk stall gave an error ratio of 1.9.

Both held their value because the sequencer could not see the cause end. A frame shows that a gateway is late, but not how early the others are.

**Limit.** A step's neighbours flush up to 100 ms after it, and a flush takes a group commit, an fsync and a round trip to become visible. So no complete
frame exists before 100 ms plus the slowest acknowledgement, and the wait for an as-of time can be zero.

## The watermark

Log nodes see every flush arrive, so each computes up to which event time its shard is complete (`telemetry/watermark.py`), from three numbers for each gateway:
its newest reported time, that flush's delay, and its longest recent interval. Nothing else is remembered, so the lag is back with the first punctual flush.

[The earlier note](as-of-lag.md) rejected waiting because nothing distinguishes the start of an outage from lateness. That is true of one gateway, but the *share* that is
overdue does: a storm's outage takes 2% of the gateways, and a stalled disk, a lost writer or a stalled simulator process 10 to 100% of a shard's. So the wait is
20 ms up to 5%, and grows to 0.7 s. That one rule replaced the extra lag's hold times, the discarding of mixed attempts, and a fixed lag of 600 ms after the loss of a machine.
The 5% matter: the storm's outages begin at a power flow, so a wait in proportion to the whole share would have delayed 2% of the samples.

On a cluster with independent steps, 1,293 of 1,314 frame sets of a worker lacked no flush at all.

| Option | Why not |
|---|---|
| Only wait in the frame request, at a fixed lag | With a lasting delay of 400 ms, attempts would be 400 ms apart. The sequencer needs the watermark to keep them back to back. |
| Only start when the polled watermark has passed | Costs a polling interval and two hops, and the replica that builds the frames may be behind the polled one. Both are used. |
| Wait only for the gateways near the step | By calculation: a step's surroundings have about 100 gateways, whose last flush comes 1 ms before the grid's. And a step inside a gateway that has not flushed leaves no trace. |
| Every replica pushes its watermark | Three times the messages, and three times the decoding for steps. Polling reuses the hedging of `ShardClient`, and is limited to 400 requests a second. |

A new leader must not ask for a time that replicas have passed. Its predecessor's lag no longer implies that, so workers' heartbeats carry their as-of time.

## Steps

The replica that the leader polls compares each arriving reading with its sensor's previous one (`telemetry/steps.py`). A jump of 16 sigma counts if a redundant sensor
has jumped to the same value, or there is none, and if the gateway has had fewer unconfirmed jumps lately. The step's time is that of the first reading with the new value.
A threshold of 10 sigma was rejected on paper: in a burst of three times the noise, 2% of the differences exceed it.

| Traffic, 12 s, one shard | Step times found exactly | False reports, a second | Cores |
|---|---|---|---|
| The storm at a shard's rate (4.6M readings/s) | 16 of 16 | 0 | 0.047 |
| A tenth of the grid, independent steps | 72 of 73 | 0.3 | 0.018 |
| The storm with `noise_factor = 12` | 16 of 16 | 18 | 0.054 |

So with twelve times the noise, attempts run back to back, as they did before. A scale of the noise from the batch itself does not help: in a small gateway's flush, most readings belong to the step.

A step is known 65 to 80 ms before its last flush. That is enough to postpone a periodic attempt, so none is ever cancelled; if one is still running, the step's frames are fetched meanwhile. The step's attempt starts 25 ms early: its requests
wait on the log nodes, which apply the backlog meanwhile and ask the writer for group commits every 4 ms. Then they answer one request at a time, each shard starting with another worker, so that
every worker loads one response while the next is built.

## Results

A tenth of the storm on 5 cores of a shared machine: 3,800 buses, 600 gateways, 2M readings/s, 26 steps a second, 2 workers, the embedded store. Single runs of seed 1, with no violation.
The estimator and the log changed between the rows too, so only the first two rows isolate a change.

| | Grouped steps: p50 / p99, ms | Versions in 30 s | Independent steps: p50 / p99, ms |
|---|---|---|---|
| Timer and held lag | 202 / 408 | 381 | 331 / 779, paced for searches |
| Watermark and steps | 174 / 288; 169 / 258 | 231; 248 | |
| Also the early start, expedited commits, ordered responses and the pause before a follow-up | 119 / 194 | 229 | 167 / 420; 170 / 377 |

In the last row a step's frames were loaded 132 ms after it, against 151 in the second, and its part was stored 9 ms after labelling, against 20: the follow-up attempt used to start at once and compete with it.
The full storm is in [where-the-time-goes](where-the-time-goes.md).

- **Faults.** With 2,500 buses and 2 shards, a log node, a worker and the leader were each cut off, paused and killed: the longest gap was 467 ms, and p99 325 ms, without a violation.
- **A limit on the cores.** With 6M readings/s and the servers confined to 2 cores for 15 s, the slowest step took 645 ms, coverage stayed at 100%, and freshness recovered in 2 s.
  With 1 core for a load of 2.1, acknowledgements took 17 s, and the slowest step of each second was back at 340 ms after 4 s, but still at 250 instead of 160 after 10 s.
- **Starved gateways** (seed 11) are as bad as before: coverage 88% against 76%, and 10 s without a version that meets the coverage target in both.
- **A version exactly at a step is the hardest one.** Readings that moved by under 3 sigma are then all old. In replays its power error was 1.1 to 1.4 times the reference's,
  against 1.05 within 100 ms after a step, and searches took 15 to 40% more CPU than with periodic attempts. The benchmark samples the first version after a random time, which is
  now such a version half of the time. The full storm's error ratio stayed at 1.06, but that of the small, dense one rose from 1.15 to 1.38 and more.
- **A stalled watermark hid slow versions.** Workers took the step of the as-of time for the interval between versions, in order to withhold positions that would expire on display. That step is
  1 ms in a stall. They now use wall time, and the rule's floor of 2.5 s is gone: with versions 1.4 s apart and a lag of 1.6 s, a wrong position had shown for 7.3 s.

## Frames and encoding

CPU in ms for one attempt of one shard at the storm's rate (350,000 sensors, 8 requests), with attempts 50 ms apart:

| Apply | Exclude | Fuse | Noise | Vote | Breakers | Python | Total | Limit from memory traffic |
|---|---|---|---|---|---|---|---|---|
| 7.6 (15.9 after 200 ms) | 1.5 | 4.8 | 3.1 | 2.2 | 1.2 | 2.7 | 23 | about 2.5 |

- The kernels are bound by instructions: run again with a warm cache, fusing took 97% of its time. Its inner loop has about 60 scalar instructions for each sensor, and groups of 1 to 20 sensors defeat vectors.
- Skipping areas without a flagged reading took the exclusion from 1.8 to 0.45 ms. Inlining the helpers, and unsigned indices in the fusion, changed nothing measurable, and were dropped.
- Applying is the decoding of bit-packed runs, about 23 ns each. A batch is decoded once on each replica, once for steps, and again for each as-of time inside it.
- An area's encoding went from 127 to 90 µs with the same bytes, by varints without branches and sigma codes from the exponent's bits. A third of the rest is zstd. One kernel call for all areas would save about 0.05 ms for each worker.
- On a running worker with 15 areas, an attempt spends 2.1 ms encoding, 1.6 in all RPC messages and 0.25 decoding frames, against 7 loading them. Checkpoints are 12 to 15% of a part's bytes and cost
  no call of their own, so they stay in every part.
- Scheduler slices of 0.5 ms for all live nodes gained nothing beyond noise, on 5 cores and in the full storm.

## An independent test

**One late area delayed every version.** A shard tolerates 3% of its own gateways, where 0.4.0 tolerated 3% of all. With the 25 shards that are recommended for a storm,
8 late gateways of 6,000 thus added up to 1.5 s to every step. Each shard now reports how many gateways hold it behind the median shard, and the sequencer ignores late shards
while those are at most 3% of all. With 2 shards and 9 of 300 clocks 0.8 s slow, median freshness fell from 1,332 to 362 ms, in one run each on overloaded cores.
A larger tolerance in each shard was rejected: with 100 shards it would ignore a delay of a third of all gateways. More late gateways than 3% still delay every area.

Scenarios ran with 1,200 buses on 4 shared cores. Those in the table had no violation.

| Scenario | Longest version gap, ms |
|---|---|
| `faults`; `one_way_partitions` with TLS | 826; 767 |
| `disk_faults`, twice | 9,415 and 11,580, with overlapping faults; in the first, etcd had lost its quorum |
| `torn_snapshot` and `rolling_restart` with TLS | 9,949 and 24,997; only 5 of the 21 restarts were applied |
| `stall` | 1,692 |
| Single gateways with clocks 0.9 s off, a reboot or 60 times the noise, and chattering breakers | 1,431 |

All but the first row shared their cores with a second cluster, and the host withheld up to 3.8 cores. They
neither confirm nor refute the limit of 1 s, and must be repeated on free cores.

**`starved_gateways` broke P5** six times (seed 77108; 1,200 buses, 40,000 sensors, 180 gateways, 12 areas, 300,000 readings/s, on the same overloaded cores): a flow of 0 was false for 3.5 s,
and a dead bus was shown energized for 6.0 s. [The trace](late-gateways.md#six-violations-on-overloaded-servers) is with the other late-gateway errors.

**The rolling upgrade from 0.4.0** ran twice with TLS, under the gateways and clients of 0.4.0's benchmark; only the second load lasted to its end. No reading was lost.

- Versions paused for 10.1 s while the workers started, and for 1.6 s when the second API node stopped, 2 s after the first was ready. The cause of the latter is unknown.
- Two what-ifs had another result when repeated with their actions reversed (P10). Probably a node of each release computed one; the record was not checked for that.
- Log nodes of 0.4.0 could not start a scanner from the new files, whose job runner expects a socket. By reading, the same holds for render and compaction processes.

## What remains

Items 1, 3 and 4 were taken up in [the tail of steps](tail-of-steps.md).

1. **Independent steps** pay for an interval, and the pacing for searches makes that 220 ms: in the slowest 1% above, the wait for an as-of time was 133 ms. The pacing now ends with the backlog, but is not graded.
2. **A disk stall delays a step four times:** in its flush, its part, the swap and the manifest. Frames could be built from entries that are not yet durable, if the commit waited for their cut.
   The table cannot forget an entry, so a lost one would need a rebuild.
3. **A follower builds four responses in a row,** about 8 ms after the watermark. Fusing each gateway's quantities when its flush arrives would leave a fifth of that.
4. **A periodic attempt of over 100 ms still delays a step.** The estimator can be cancelled, but the states of crew reports would have to be too. Recovery after a limit on the cores was not run at full size.
5. **`benchmarks/replay` still uses the held lag,** because other results depend on its as-of times.
6. **Without readings,** attempts still run five times a second, because clients try another API node after 250 to 350 ms without a version.
