# Admission control for overload and replay

## Problem

A log node must refuse what it cannot store without losing throughput, and must give replay only the capacity that live
readings leave. In the prototype, unthrottled replay raised the p99 of live acknowledgements from 40 to 615 ms.

Figures are from the predecessor of `experiments/log_shard/measure_shard.py`, with TLS and frame requests, on a shared machine. They are single runs.

## Overload

| Rule | Result |
|---|---|
| Refuse heavy gateways when reading all sockets takes over 50 to 100 ms | A failure. On a starved machine a node acknowledged 8 to 11M readings where it should have 27M, refused 90,000 to 150,000 batches, and never recovered. A refusal costs more CPU than an acceptance, and each made the client resend up to 30 batches. |
| Refuse only after rounds of 0.5 s; one write for a connection's refusals; the client restarts with one batch in flight | Similar starvation, with one replica paused: every reading was acknowledged, after 157 retries instead of 350,000. Longer rounds need no refusals, because several batches then share each read and write. |
| Fixed limits of 16 and 24 MiB pending | Throughput held, but the queue stood at its limit, replicas lagged and declined frames |
| The limits shrink while the queue stands, as in CoDel | Chosen |

One shard with 600 gateways, half of which ignore retry delays:

| Offered | Limits | Stored per replica | Resident memory per node | Frame wait p50 / p99 |
|---|---|---|---|---|
| 24M readings/s | Fixed | All | 1,430 MiB | 21 / 642 ms |
| 24M | Shrinking | All (238 MB/s) | 524 MiB | 12 / 22 ms |
| 100M | Fixed | Not recorded | 2,230 MiB | 561 / 925 ms |
| 120M | Shrinking | 287 MB/s | 655 MiB | 12 / 25 ms |

The shrinking rows include a second change, which probably accounts for most of the memory. A replica used to keep 4 s
of waiting readings after any frame request, even one hedge, and then applied them all in one call; that also showed as
a 300 ms acknowledgement spike every 4 s. The lag now follows the requests' own lateness and decays slowly. These runs
shrank the limits to a sixth at 2 MiB pending. The busiest gateway of a storm could reach that, so it is now a quarter
at 10 MiB.

A refused connection is not read during its retry delay, so ignoring the delay fills only the gateway's own socket.

## Replay

A fixed rate cannot suit both a one-core machine and a large one, and disk, network or CPU can each be the limit. So the
rate follows the one signal that matters: it grows by 5% every 200 ms, and falls by 20% when the third quartile of live
commit delays is 15 ms above its value without replay. Credits go round-robin, with deficits, so large batches gain
nothing. A batch without credit is accepted only from what the waiting gateways leave.

Classification is by event time, on any connection. Replay is sorted by time before it is cut into entries, because the
log indexes one time range per entry, and one old batch in a live entry would make every history query read it.

| Run | Replay rate | Live again after | Live acknowledgement p99 by second, before / during |
|---|---|---|---|
| One shard, 1,500 gateways, load average 25 | 3.0M readings/s | 1.4 s | 27 to 85 / 46 to 108 ms |
| Four shards, 6,000 gateways, load average 55 | 4.45M readings/s | 1.5 s | 31 to 220 / 63 to 360 ms |

In the second run other programs caused most of the delays, and the controller cannot tell. It then backed off by 30%, to
a minimum of 100,000 readings/s per node; the minimum is now 300,000.

## Batches without an answer on a slow disk

On a disk that could not keep up, the checker found 7 gateways with flushes that had no response 10 s after the run (P3).
Reading the code gave two causes; a disk throttled to 25 MB/s for each node did not reproduce the violation itself, because
there every gateway was also refused.

- A client that left a silent replica ignored that replica's responses. With all three slow, it could move on before each
  answer, store the batch three times, and end up waiting for replay credit without ever having seen a response. It now
  accepts a late acknowledgement, which also cancels the copies that are still queued.
- A node refused an unsynced batch only after 10 s, which is as long as the gateways wait. It now does so after 5 s.

A full storm with disk stalls of 2.5 s later had such reports again, for flushes that were 27 s old (E28). `experiments/log_shard/stalled_disks` reproduces them with
750 gateways, whose three disks stall for 2.5 s in every 3.5 s, and follows each transmission:

| The stalls | Result |
|---|---|
| Last beyond the gateways' 10 s of waiting | 633 gateways had open flushes, 204 of them without a refusal of one. All were in the replay channel, whose connection was open: they awaited credit, or were being sent on it. 111 gateways had transmitted none of theirs. |
| End with the traffic | Each of 254,710 transmissions had its response, within 2.94 s. Every batch that a client had accepted was acknowledged 7.7 s after the end. |

So no node dropped or ignored a batch. A client halves its window when acknowledgements are late, sends the newest batch first, and moves what it has not sent for 3 s to replay.
Replay then gets 0.1 to 0.25M readings/s, by design, since the disks cannot even take the live traffic. The checker counts from the moment at which the client accepted the flush,
and cannot see that it was never sent. It still reports these flushes. I considered calling `on_refused` for a batch that awaits credit; that would have silenced the checker,
and told a real gateway nothing, because its waiting batches are in the spool and not in memory.

## Five times capacity

With packing, one shard on three cores accepts 69M readings/s, and one machine cannot generate five times that. So
`overload.toml` confines the shard to one core, where it accepts 6M to 11M. The figure is the readings acknowledged during the
period; the earlier figure also counted the 10 s after it. These are single runs of 15 to 25 s on a busy shared machine, whose
speed varied by a factor of two, so compare within a row.

| Version | Accepted at an offered 11M to 13M | At 55M to 75M |
|---|---|---|
| Before (with the 10 s after the run) | 12.6M | **1.0M** |
| The client limits its batches in flight by delay; large batches of heavy gateways are refused after 100 ms of a round | 8.6M | 6.4M |
| Refused data returns at a fifth of the accepted rate (both runs with costly instrumentation) | 4.5M | 4.2M |
| Large batches are refused before they are copied and validated | 8.0M | 10.7M |
| The same, on a slower occasion | 6.1M | 5.9M |

By my reading of the code, the queue was in the sockets, where the limits on pending bytes do not see it. A round took seconds, so every client timed out
and resent up to 8 MiB to the next replica, and then to the third. The nodes spent the run on those old copies. It is the
bufferbloat problem, and the client now has the usual answer: a window that halves when acknowledgements are late. The first
version compared with the fastest acknowledgement ever, which would have held a gateway to one batch in flight for good after a
change to a slow link; that minimum now drifts upwards.

That left the cost of refusing. More bytes were refused than accepted, and reading, copying and validating them took about a
fifth of the event loop's time. Small batches are still refused only after rounds of 0.5 s, for the reason in the first table.

On the benchmark machine, the shard accepted 12.2M of 12M offered, 14.0M of 20M and 15.0M of 60M, which is four times its peak.

With the CPU free and each disk throttled to 15 MB/s, the shard accepted 2.8M of 4M offered and 3.3M of 20M. A node's memory
levelled off below 430 MiB in the runs in which it was sampled.

Overload still costs freshness: the heavy gateways' sensors expire, and no version meets the coverage target.

## Replay that freshness does not notice

`reconnect.toml` replayed at 16 to 17M readings/s where 5M are required, and the p99 freshness rose by 26 to 27%. A frame request
waits in the same event loop as a commit, so the 15 ms that replay was allowed to add to commits was too generous. The allowance
is now the delay without replay, between 6 and 15 ms. With a fixed 6 ms,
on a busy shared machine, replay ran at 7.2M readings/s and raised the median acknowledgement from 19 to 25 ms.

On one-core virtual machines even the minimum rate raised the p99 by 87%. The likely cause is that most replay entries took a sync and statuses of
their own on three replicas. Replay is now committed every 110 ms instead of 35, and the entries of one commit
share a write: 370 entries/s took 35 writes/s. With both changes, on the busy machine, replay ran at 6.4M readings/s and the ratio was 1.08.

The slowest samples of every run came 1.5 s after the reconnection. That was the simulator, which opened one connection every
2 ms in each process, although the scenario has all of them connect within a second. It now opens up to three. Beside 20M live
readings/s, every gateway was then live again in 0.45 s, replay ran at 8.7M readings/s, and the ratio was 0.93.

On the benchmark machine and its disk, `reconnect.toml` then gave 13.1M readings/s and a ratio of 1.15. Beside 20M live readings/s it gave
6.1M and **1.85**, in a run from which the host took 2.5 cores; that run does not tell the host's effect from replay's.

## The age of versions

Replay beside the storm still violated P12 (S16). These are single traced runs of `reconnect.toml` at 20M live readings/s, seed 62400, on 24 cores of a shared machine, of which the storm and its simulator use 18.
The rows from the third on also have other changes of that hour, to the log and the gateway port. Freshness is in ms.

| Code | Replay, readings/s | p50 / p99 before | During | Its first 3 s | The next 16 s |
|---|---|---|---|---|---|
| Before | 2.1M | 188 / 333 | 424 / 788 | 615 / 1,455 | 390 / 628 |
| A gateway skips its ticks while it awaits credit | 3.4M | 184 / 270 | 316 / 843 | 517 / 883 | 307 / 422 |
| Large backlogs connect over 6 s; a limit by age that never applied | 3.9M | 180 / 312 | 268 / 436 | 383 / 483 | 264 / 373 |
| The limit, with a median as its baseline | Near its minimum | 199 / 326 | 258 / 567 | 368 / 626 | **239 / 339** |
| The same beside a normal day | 4.0M | 164 / 239 | 193 / 354 | 319 / 504 | 188 / 314 |

The fourth run ended without a report, and its figures are from the trace. Another program's writes fell into its last 11 s, with a p99 of 489.

**The path is the CPU, not the disk.** The median write took 1.6 ms against 1.3, while the workers' wait for a core rose from 0.5 to 2.4 s in each second.

- Each gateway with a backlog ran 25 ticks a second, although nearly all of them only waited for credit. That is the client library, but the gain is the benchmark's: real gateways have their own machines.
- A log node saw only its own delays, and its minimum of 450,000 readings/s was all that ran. On a full machine that minimum is too much.

The sequencer's notice now also has the age of a version at its commit, which includes every shared resource. A node lowers its rate while the smoothed age is 8% above its baseline, or more if the age jitters by itself, down to 80,000 readings/s.
At that rate the baseline follows the age, so a storm that starts with the replay does not hold it back for good. My first baseline was a moving mean. It passed its tests, but kept the cluster's first versions, which are 1.5 s old, for a minute.

**The limit was too eager.** A cut to 70% for each notice turned every spike into a fall to the minimum, and the normal day's replay missed its 5M readings/s. The cut is now to 85%. With the recorded ages as its input, the controller gives
490,000 readings/s a node at 70%, which matches the run, and 980,000 at 85%; beside the storm, 163,000 and 170,000. That ignores the feedback, and **85% has not been run at full size.**

### What stands in the way

- **The reconnection sets the p99.** Its first seconds have over 1% of the samples: 6,000 handshakes and as many standby connections, three writers in each shard for 4 s, and an estimate of the whole grid after its silence.
- Near the minimum rate, the gateways and the log nodes each still use about 0.8 cores more than before the outage. That is not traced; candidates are 6,000 keepalives a second, and the 20 gateways that ignore credits.
- On a machine that the storm fills, replay runs near 0.7M readings/s. The four-hour replay on separate machines has not been run with this limit.
