# What made single steps late

## Problem

After [triggered attempts](attempt-scheduling.md), the storm had a p50 of 258 ms and a p99 of 619. Of the difference, 374 ms passed before the frames were loaded.
A run has about 90 groups of steps, so its p99 is nearly its slowest group. Whatever happens to one step in fifty decides the result.

`benchmarks/live_path/report.py DIRECTORY steps` now prints the timeline of the slowest groups, with the end of the previous solve, the longest disk write and the pacing.
*A tenth* below is a tenth of the storm with 26 steps a second, 2 workers and etcd, on 4 cores of a busy machine. Its counts are exact; its times vary by a factor of 1.5 with the machine's load.

## 1. A step after a step

Groups come twice a second at random, so a quarter follow another within 150 ms. Only a step after a *periodic* attempt could fetch its frames early. One after a step waited for
that solve, and then for its own frames. Even a step 5 ms behind another got an attempt of its own. In the first trace of a tenth, three of the six slowest groups were such cases.

- **Merging.** An attempt takes the time of the last known step within 40 ms of its first. That costs the first step at most half a solve, and saves the second at least as much.
- **Overlap.** Five steps in a row, or two while searches are behind, may start while the previous attempt is unsolved. Further ones wait, until a step has found the workers idle again.
  The limit was two at first; three of the six slowest steps of the full storm at `553eb282` then started only at the end of the previous solve.

In the simulation, with frames of 40 ms and solves of 80, the slower of two steps now waits at most 5, 30, 40 and 0 ms for distances of 5, 30, 60 and 120 ms.
At 30 ms it waits up to 50 if it is detected too late to be merged.

| Rejected | Why |
|---|---|
| Always overlapping | With continuous steps, the wait for frames is the searches' time. The interval would fall by a fifth, and every role's CPU rise by a quarter, on a machine that is full. |
| A token bucket of idle time | An overlapped attempt's duration includes its queueing, so the bucket never left the pipelined state, in which frames age for a whole solve (on paper) |

### A step behind a periodic attempt

I first left that case alone: a step is known about 90 ms before its frames, so an attempt of 120 ms delays it by 30 at most. The full storm refuted the premise.
With the changes of sections 1 to 4 it had **p50 351 and p99 826 ms** (`5ae1694f`, seed 9302; before them 328 and 626 with seed 9301; one run each, with other changes between them).
The machine's 32 threads are 16 cores, so it is full, and an attempt takes about 200 ms. The previous solve ended 144 ms after the median step, and 293 to 543 ms after five of the six slowest.
The longest disk write in those six took 26 ms, and none was paced.

A step's attempt now cancels an unsolved one that shows no step. Each worker decides when the step's first frames arrive, so nothing has to be predicted, and an attempt that would end in time is published.
The sequencer drops the attempt at the first such failure. The estimator already tolerated a cancellation, and for a crew report it equals a version without a verdict.
In replays of a tenth and of `field_small` with a quarter of the attempts dropped or cancelled at random points, no promise was violated, and no more steps of the tenth missed their first version.
The price is a longer gap before that step's version, up to about 0.4 s, after which a client also asks a second API node. This has not run at full size.

### Continuous steps

The log nodes need tens of milliseconds for an attempt's frames, most of it for readings that they have long had. Under continuous steps the as-of time therefore leads the watermarks by half of
the previous frames' time, at most 40 ms. In two pairs of a tenth with Poisson steps, as-of times were 21 and 28 ms newer when the request arrived, and the frames took no longer (53 and 38 ms, for 60 and 61).
The machine's load differed too much between the runs to compare their freshness.

## 2. Steps that were none

The earlier count of 0 false steps came from one shard in a quiet stretch. A false step costs an attempt, and makes the next true one "a step after a step".

| Source | Seen as | Change |
|---|---|---|
| Gateways return from an outage, and each sensor differs from its reading of 18 s before | 1.5 s of continuous attempts after each outage, so in 7% of the storm | A difference from an expired reading is no step, unless it is a position |
| Another replica takes over the polls after one slow reply, and compares with slots that are 1 s old | Up to 2 s of false steps | It first examines its pending entries, which takes 36 ms at the storm's rate |
| A burst of noise ends: redundant sensors all jump *to* the same value | Most false steps with `noise_factor = 12` | They must also have jumped *from* the same value |
| A sensor without redundancy, or a pair, in a burst | The rest | A gateway with recent scatter needs three sensors |

| One shard, 12 s at the storm's rate | False steps: storm | `noise_factor = 12` |
|---|---|---|
| Before | 3 | 212 |
| From the same value | 3 | 25 |
| A lone sensor only in a quiet gateway | 0 | 19 |
| Three sensors in any other | 0 | 16 |

Every row found the same 23 of the 24 true times; the other shards see the rest. The remaining false ones are probably the first flush of a burst.

A rule that ignores any jump across a known step was rejected: with readings 2 s apart and steps 0.5 s apart, it would hide most true ones.

## 3. The pacing for searches

A worker reported a backlog once searches had *waited* 400 ms. But a search takes two attempts however much CPU it gets, so at the paced interval of 220 ms every search waits that long:
the pacing sustained its own signal. In a tenth, it was on for 36 to 60% of the 3 s after an outage began.

The signal stays, because it is what protects the coverage of field telemetry. Its effect is now bounded by the work: workers report when no search can advance, and the pause ends there.
Its limit also grows over 0.6 s, so a single late search costs a quarter of it. In a tenth with Poisson steps, 38 of 340 attempts were then paced, and none of the six slowest.

## 4. Frames, built on arrival

A replica built its four responses after the watermark. It now fuses each gateway whose flush has arrived while the requests wait (`TelemetryTable.prepare_frames`), and repeats that for any gateway that sends again.
Disputed quantities, breakers and gateways that share a quantity are left to the end, so the frames have the same bytes.

| One replica's half of a shard, CPU in ms | While waiting | After the watermark |
|---|---|---|
| Before | 6.8 | 12.3 |
| Fused on arrival, four times | 18.9 | 5.8 |

That is 0.1 cores more in the storm. Under continuous steps requests hardly wait, and nothing changes.

Pushing frames was not built. For a step, the request already waits at the replica, so a push would save no hop.

## 5. The API nodes

In the full storm, 27 ms passed from the commit's notification to a node's last write. A trace showed 16 ms of CPU, three times that of the microbenchmark, whose caches are warm.
A pushed part now carries its manifest entry, so its records and update entries are built before the commit. A whole-grid subscriber gets one block for each part without a copy, and the others
skip the checks for keyframes, silence and staleness unless something has changed. With 100 areas and 45 clients on a node, publishing took 2.5 ms of CPU instead of 3.7.
The rest of the wall time is a wait for a core: on one machine, the first woken client process displaces the node.

## 6. Small things on a step's path

- Group commits were expedited for 25 ms from the time when the last flush is due, which then came 53 ms late in the full storm. They now start 8 ms earlier, and continue while the request waits. That flush was then visible after 37 ms.
- Keyframes double a worker's encoding and its bytes, and one version in eight has some. They now wait up to 8 attempts for one that is not urgent.
- A part goes to the API nodes after the attempt's result has left, and is serialized once for all.
- Blocks of one-byte varints are converted by vector instructions: an area's encoding went from 65 to 54 µs, and its decoding from 66 to 54, with the same bytes.

## The full storm

One run each on a quiet machine. Other work changed the estimator, the log and the what-ifs between them. Times are the medians of the versions that show a step, for the last node, in ms.

| Commit, seed | p50 / p99 | Last flush to first frames | To loaded | Solve and labels | Encoding and store | Commit | To the API's last write | To the last client |
|---|---|---|---|---|---|---|---|---|
| `b4676988`, 9301: none of this | 328 / 626 | 53 | 61 | 97 | 29 | 19 | 30 | 26 |
| `5ae1694f`, 9302: sections 1 to 4 | 351 / 826 | 53 | 68 | 95 | 34 | 24 | 24 | 23 |
| `553eb282`, 9302: also 5 and 6 | 264 / 544 | 38 | 41 | 69 | 16 | 19 | 12 | 34 |

The cancellation, the lead and the limit of five came after the last row. **The target of 250 ms is missed.** The last flush leaves its gateway on time, and reaches the followers 26 ms later (60 at p90):
the shard's writer is now the longest single wait. A step behind other steps still waits for their solves, so the tail also follows the estimator's time.

## Under faults

An independent, model-run test, with TLS on four busy cores:

| Tried | Result |
|---|---|
| `faults.toml` with 2,000 buses, four workers and all 21 faults | No violation and no lasting loss of areas. The machine was overloaded, so the times were missed (gaps of up to 3 s). |
| A worker's packets to either of two shards dropped, with a crew report in force | No gap over 0.45 s, and the report stayed applied. During the partition, contradicting readings overruled it and a new one applied. Without the relaying worker, the area was unknown. |

Reading the code and simulating it found two defects, which are fixed:

- **A worker whose shards had all failed never regained them while frames took over 0.55 s.** Its probes' timeout followed the latency of its healthy shards, and it had none.
  Its whole share stayed unknown; a worker with a single shard got there by any sudden slowdown. Such probes now run for up to 3 s, beside newer ones, and the first answer sets the latency.
  A longer timeout alone would have delayed the recovery from a partition.
- **A worker without any frames did not cancel the previous attempt**, and waited for boundary messages of workers that had. So while a shard was lost, steps got a healthy worker quarantined.

## Without readings

A part that equals its predecessor is not stored again, until the next keyframe. The storm's 34 nodes without a gateway take 0.43 cores for the workers, and the log nodes write 0.23 MB/s.

## What gained nothing

| Tried | Result |
|---|---|
| Applying a standby's batches for a few areas at a time, 0.5 to 1 s at once, so that their slots stay in the cache | 0.050 to 0.063 cores for 0.062 to 0.067, within the machine's noise. Half of the time is decoding. |
| Storing each reading at once, without the buffer that overlaps cache misses | 0.054 for 0.064 in one pair; the buffer had won on another processor |
| Not decoding on standbys until they are needed | A third of the batches have a breaker's reading, which must be kept for 35 s; and a takeover would decode 5 s, in 0.3 s |
| Checking counted writes after the notification, instead of beside the manifest's write | It spares a quarter of the commits up to 5 ms, but a leader would announce one version on a store that has lost an answer; a test forbids that |
| Sending the swap to two etcd members at once, so that one's refusal confirms the other | On paper: 2 of the commit's 23 hops, but the second proposal often needs a second sync |
| Workers that poll for 10 ms at a barrier instead of sleeping (`experiments/spinning_workers.patch`) | Three workers on 4 cores: a step's solve took 75 and 45 ms, for 59 and 37. It may differ with spare cores. |
| Frames from entries that are not yet durable, with the commit waiting for their cut | Not built. It would hide a disk stall behind the solve, but no slow step of the full storm had one. |
| zstd at level -1 for deltas | 27 µs an area for 43, but 13% more bytes |
