# From 12 to 1,000 separate machines

All machines are virtual, and servers have one core and 4 GiB unless [release 0.5.0's runs](#the-runs) say otherwise. Traffic passes through a tunnel that runs on the machine's
own core and is not charged to the process. Processors differ by up to a factor of 2, and the hypervisor withheld 10 to 25% of
a busy core. Above 256 machines, a link that was idle for 30 s delays its next packet. TLS is on everywhere, and each row
below is one run. docs/scaling.md has the current figures,
and [machine-failover.md](machine-failover.md) the runs of 0.3.0.

## The first runs

At commit 788ab31, with clocks that differed by up to 109 ms.

| Run | Machines | Result |
|---|---|---|
| 4,000 buses, 600 gateways, 200,000 readings/s | 10 servers, 2 for gateways, 1 for clients | Failed: the simulator lagged by 3.7 s, attempts took 0.5 s, and the checker found 148 violations of P5 and P11 |
| Full grid, storm traffic at 5M readings/s, 60 s | 101 servers, 30 two-core machines for gateways, 11 for clients and checks | No violation; p99 877 ms |
| The full storm, 60 s | The same cluster | No violation; 96.8% acknowledged within 1 s; p99 959 ms; history queries timed out |

- The wrong guess was that a process at 0.45 cores has room. With 300 gateways the process took 0.30 cores and the
  machine 0.94. One core carries about 150 gateway connections, whatever their rate.
- Late gateways made frames inconsistent, and the estimator iterated without a bound and then published what had not
  settled. That led to its fixed budget of rounds and to the final check of each published value.
- Four times the readings changed little: the log took 21.1 and 21.7 cores, and workers were 75% idle. Latency follows
  the number of messages, not their size.

## What grew with the cluster

The first four were found by counting messages, and changed before any run with 300 workers, so their gains are computed and
were not measured one by one. A message costs a one-core machine about 0.1 ms, tunnel included.

### Summaries between 300 workers

Before each round every worker sent to every other: 598 messages a worker, at least 60 ms, up to five times in an attempt. The
table of shared ties also had an entry for each of the 90,000 pairs.

| Option | Messages that a worker sends | Largest sender, topology round | |
|---|---|---|---|
| All-to-all | 299 | 300 kB | Kept up to 16 workers, where it is one hop |
| Gather and broadcast on the merge tree | 1 to 9 | 300 kB to each child, on each of about 9 levels | Not built: about 50 ms of transmission in series |
| Bruck's all-gather, radix 7 | 18, in 3 stages | 300 kB | Chosen; it also covers the first case as radix 16 |

Tie ends that only a neighbour needs go to it directly, with the first stage. The merge tree itself needed no change: each merge
runs on one worker.

### Heartbeats, generations and link checks

- 300 workers at 20 heartbeats a second are 12,000 messages a second for each sequencer, over a core. The total is now bounded at
  800 heartbeats a second. The suspicion timeout grows by four times the added interval; that factor is a guess, and no worker was
  wrongly found silent with it. Even so, the leader's machine was 92% busy.
- A generation sent the whole manifest to each worker, about 18 MB in all. Each now gets the parts with its own areas.
- A returning worker's links were checked against all others; now against the nearest 32.
- A worker pings the shards of its neighbours' areas every 5 s, so that a takeover meets no idle link and no TLS handshake.

### etcd collapsed at 391 nodes

The first start with 391 nodes published nothing in 90 s. etcd's machine had no idle time, 2,122 open connections and 5,970
closed ones, and never answered its own readiness probe. Each client hedged an operation up to 24 times, 75 ms apart, on up
to 8 connections to each member: right for one sequencer during an election, and a lasting overload with hundreds of clients.
Slowing the log nodes' poll alone, which had been done on paper beforehand, was not enough. It had also missed the poll for
revoked credentials, and the workers' poll for shard memberships.

Log nodes and workers now scale all three intervals, the hedge delay and the connection limit with the node count. No version or
acknowledgement waits for their requests. The same machines were then ready in about 10 s. With 300 workers the head is
large, and commits took 70 ms at the median and 912 ms at p99.

### Reading 37 billion readings back

A digest request scans a whole shard, and each gateway process had gateways on every shard: 100 processes would have scanned
everything 100 times. Processes now divide the shards among themselves. In a rehearsal on two shards, 690M readings a shard
then still took 150 to 175 s. The duplicate filter is a 256 MiB hash set, and prefetching its slots took the kernel from 122 to 35 ns a
reading (on a busy shared machine).

### Left as it is

A worker asks up to 19 shards for frames, because areas are dealt to shards in turn. Contiguous ranges would make that one or
two, but would put the whole storm front on a few shards, and the busiest shard is already the limit. The count is bounded by a
worker's areas, not by the cluster. In the storm, frames took 51 ms at the median with 25 shards and 33 ms with 150.

## Every later run

The capacity runs use a Zipf exponent of 0.4 and no front. "Prompt" is the share acknowledged within 1 s.

| Commit | Servers | Load, readings/s | Prompt, % | p99, ms | Outcome |
|---|---|---|---|---|---|
| Before packed entries | 12 | 3M | | | No report: the servers were stopped 22 s after the run, before the read-back had ended |
| The same | 12 | 4M | 99.92 | 741 | Exports failed (P6), because a library had been left out of the installation |
| The same | 12 | 0.67M, and a replay of 960M | 100 | 677 | 1.65M/s replayed on two shards. P12 violated (684 against 366 ms), and P6 as above. The error ratio was 4.05 on these 1,267 buses; not diagnosed. |
| 71cad9d | 391 | None | | | etcd collapsed |
| With the etcd fix | 391, 300 workers | 5M | 100 | 2,325 | The machines were released before the inspector and prober had finished |
| 24cf785 | 12 | 5M, 6M, 7M | 99.99, 100, 99.34 | 794, 877, 1,125 | No violation |
| 24cf785 | 30 | 17.5M, 21M, 24.5M | 100, 99.64, 99.72 | 518, 1,070, 763 | No violation. Error ratios of 1.11, 28 and 3.8: at 21M, during which 115 more machines were being started, a shard gave no frames at times, and three buses were wrongly shown as energized or not. |
| 8849e2f | 109 | 70M | 95.6 | 2,837 | Overloaded. P11: a tie's ends differed by 0.08 per unit in one version. P8: history stayed unreadable after the run. |
| 8849e2f | 109 | 50M | 99.97 | 886 | No violation; history queries timed out |
| 8849e2f | 109 | The storm | | | Not started: another Zipf exponent needs its own ground truth, and it had not been prepared |
| 8849e2f | 109 | The storm | 99.0 | 638 | No violation |
| 327e8b7 | 71 | The storm | 98.1 | 877 | P8 as above, and one shard was not read back in 90 s. Other work began on the servers 25 s after the run, which may explain both. |
| 327e8b7 | 337 | The storm and the full replay | 99.5 | 1,641 | P12 violated; see below |
| 327e8b7 | 337 | 150M | 100 | 632 | No violation |
| 2b0f5e7 | 494, and 504 for gateways and clients | The storm for 300 s, with a paused worker | 98.6 | 691 | No violation; the longest gap, 777 ms, was at the pause |

Commit 4645c09 has since addressed the P11 violation, and 3dd9919 the first P8 violation. The run at 70M/s was not repeated after them.

A machine was lost before its summaries had been collected: one client's of the replay, and one gateway process's of the run at
150M/s. `gridtwin bench --merge` refuses an incomplete set, so those two reports, and those of 71 servers and 300 workers, were
added up from the summaries that exist.

- Packed entries raised a shard's sustained rate on 12 servers from about 2M/s, where it only just passed, to 3M/s.
- The rate for each shard fell as the cluster grew, from 3.0M/s to under 2.8M/s at 25 shards. A log machine is about 80% busy at both
  2M and 2.8M readings/s, since its cost is mostly per message, and with more machines one of them is always a slow one.
- Freshness hardly changes from 109 to 494 servers. The solve takes 140 ms of a 223 ms attempt while the workers are half idle: it is
  a chain of merges and messages, each on one slow core.
- No number of shards makes all of the storm's acknowledgements prompt. The busiest gateway sends 4M readings/s while the front
  passes it, and a gateway has one shard.

## The full replay

All 28.8 billion readings were acknowledged and read back, with their checksums. The two faults left no gap over 500 ms. But p99
freshness was 1,658 ms with replay and 626 ms without.

The first guess was the log, whose machines were about 90% busy. But acknowledgements took 105 ms at p99. The machines' counters
showed something else: from 70 to 110 s the API machines were saturated, and a whole-grid client received 11 to 15 MB/s instead of
5, while the API nodes' own input had not changed. A client took an update over 1 s old for silence, subscribed on one more node every
250 ms, and paused none until a younger update came. Once a disturbance had made versions late, every client was served by all four
nodes, which kept them late. Clients now try one other node at a time, with a growing interval. The cause was read from the counters
and the code; the change has a unit test and was not measured on a cluster.

It is not the whole miss: the slowest sample of each 10 s was over 1.2 s until 150 s. One-core gateway machines that generated
about 2M readings/s or more were saturated, and four of the hundred ran over 1 s late at p99. The least replay rate, 450,000 readings/s
for each node, also leaves a one-core log node no slack: the cluster ran at three times the rate that it needed.

Reading back the busiest shard, 710M readings, took nearly 5 minutes, and all others were done in under 4. A digest request is hedged
after 20 s, and a replica seems to go on with a scan whose answer is no longer needed, which then competes with the next request.
That is not fixed.

## Not run

- 300 workers with the full storm, or on 1,000 machines.
- A rate above 150M/s on 337 servers, and the storm on 72 to 108.
- The replay again, after the change to the clients.

## The figures of release 0.2.0

Each column is one run, with seed 201 unless stated. The tunnel carried about 55 MB/s, with a round trip of 2 to 3 ms. The checker's
estimate of the clock offsets, which includes the time of a request, was up to 201 ms.

### Ingest capacity

A rate counts as sustained if 99.9% of its readings are acknowledged within 1 s, for 60 s. The scenario is `storm.toml` with
`traffic.zipf_exponent=0.4` and `traffic.front_factor=1`, because the storm's [busiest gateway](../docs/scaling.md#sizing) alone saturates a
shard. The two small clusters have a smaller grid, with the same number of gateways for each log node as the third.

| Servers | 12 | 30 | 109 | 337 |
|---|---|---|---|---|
| Shards, result shards, workers | 2, 0, 2 | 7, 0, 4 | 25, 1, 16 | 100, 2, 16 |
| Buses; gateways | 3,167; 500 | 10,640; 1,680 | 38,000; 6,000 | 38,000; 6,000 |
| Highest rate sustained, readings/s | 6M | 17.5M | 50M | 150M |
| For each server (against the smallest cluster) | 500k | 583k (+17%) | 459k (-8%) | 445k (-11%) |
| For each shard | 3.0M | 2.5M | 2.0M | 1.5M |
| Next rate tried (% acknowledged within 1 s) | 7M (99.3) | 21M (99.6) | 70M (95.6) | None |
| Freshness p50 / p99, ms | 392 / **877** | 331 / **518** | 498 / **886** | 392 / **632** |
| Simulator lag p99, ms | 27 | 6 | 72 | 7 |
| History p95, s | **2.6** | **2.8** | **Timed out** | **2.8** |
| Promise violations | 0 | 0 | 0 | 0 |
| Commit | `24cf785` | `24cf785` | `8849e2f` | `327e8b7` |

The slowest machine sets the limit. The largest cluster was not at its limit: its log machines were 54% busy on average. In that
run, the record of one of 150 gateway processes was lost with its machine; the others account for 149.2M readings/s.

### The storm

| | 109 servers | 998 machines | 300 workers |
|---|---|---|---|
| Servers; machines for gateways and clients | 109; 60 | 494; 504 | 391; 33 |
| Shards, result shards, workers | 25, 1, 16 | 150, 2, 16 | 20, 6, 300 |
| Readings/s; gateways; clients | 20M; 6,000; 90 | 20M; 6,000; 90 | 5M; 1,500; 30 |
| Duration, s | 60 | 300 | 60 |
| Fault | None | A worker paused for 30 s | None |
| Acknowledged within 1 s, % | **99.0** | **98.6** | 100 |
| Freshness p50 / p99, ms | 425 / **638** | 446 / **691** | 950 / **2,325** |
| Worst area p95, ms | **712** | **748** | **2,468** |
| Longest version gap, ms | 420 | 777 | **1,607** |
| Frames, solve, store, commit: p50, ms | 51, 136, 34, 21 | 33, 140, 35, 18 | 31, 258, 49, 69 |
| Error ratio; coverage, % | 1.12; 99.96 | 1.11; 99.98 | Not measured |
| What-if p95; history p95, s | **7.3**; **3.9** | **5.8**; **3.1** | Not measured |
| Server cores; memory, GiB | **35**; **47** | **129**; **187** | **51**; **165** |
| Promise violations | 0 | 0 | 0 of P1 to P7 |
| Commit | `8849e2f` | `2b0f5e7` | `71cad9d` with the etcd fix of `24cf785` |

- 109 servers is the smallest cluster that held the storm and passed every check. With 71 (15 shards, 8 workers), p99 was 877 ms,
  but history queries timed out, which violated P8, and one shard was not read back.
- Of 1,000 machines started, one was lost and one was not ready in time. Twelve machines for gateways and checks had 2 or 4 cores.
  Every late acknowledgement was in one gateway process, the one with the busiest gateway.
- With one area for each worker, a version takes nearly three times as long. That run used seed 101 and a quarter of the storm's
  traffic, and the inspector's and prober's records are missing, so accuracy, P8 to P11 and most of P5 were not checked.

### The four-hour replay

`reconnect_full.toml` on the 337 servers above, for 420 s, at commit `327e8b7`. One log machine lost power for 10 s, and another
was paused for 20 s.

| | Measured | Target |
|---|---|---|
| Backlog acknowledged and read back | All 28.8 billion readings, in 352 s | All |
| Replay rate, beside 19.9M live readings/s | 81.8M/s; 147M/s while most shards had a backlog | 50M/s |
| Longest version gap, ms | 931 | 1,000 |
| Freshness p99 with replay; without, ms | **1,658**; **626** | 250 |
| Live readings acknowledged within 1 s, % | **99.5** | 99.9 |
| Slowest reconnection, s | **5.9** | 5 |
| Error ratio; coverage, % | 1.02; 99.96 | 1.5; 99 |
| Stored on all replicas, GB | 500 | |
| Promise violations | **1, of P12** | 0 |

Two things raised freshness. For 40 s the API nodes were saturated by clients that subscribed on all of them at once; clients no
longer do that, and the run has not been repeated. And several gateway machines were saturated, so that their flushes were up to 5 s
late and 0.1% were skipped; 94 of 183,439 samples never showed. The record of one of the 90 clients was lost with its machine.

### Sizing one-core machines

| Role | Allow | Because |
|---|---|---|
| Shards | One for each 2M readings/s and for each 250 gateways, whichever is more; 25 for the storm | With 80 connections, a log machine is about 70% busy at the storm's rate. About a third of a core goes to its tunnel and hypervisor. |
| The busiest gateway | Under 3M readings/s | A gateway writes to one shard. The storm's busiest reaches 4M/s for a few seconds, and its acknowledgements are then late. Give its shard larger machines, and above a sustained 1.6M/s raise `ingest.max_gateway_bytes_per_s`. |
| Result shards | 1 for 16 workers | |
| Workers | 16 | In different runs, the solve took 151 ms with 8; 136 ms with 16; 258 ms with 300 |
| API nodes | 4 for 90 operators; more if most follow the whole grid | They were 40 to 65% busy |
| History nodes | 4 for one query a second | They were 35 to 55% busy |
| What-if nodes | More than 2 for one what-if every 2 s | Two missed the target |
| Sequencers, etcd members | 2 and 3, each on its own machine | They were 40% and 50% busy with 494 servers |
| Disk | 4.5 bytes for each reading on each of three replicas | The replay left 1.6 GB on the average log node and 2.7 GB on the fullest |
| Memory | 2 GiB for each node | The largest used 1.5 GiB |

## Release 0.5.0: the questions

Each was written down before its machines were started.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| What is the storm's freshness with TLS, and does it hold through each machine's power loss, pause and partition? Does a destroyed host get replaced? | With TLS the simulator fills the machine; a killed process keeps its page cache | The recommended nine 8-core servers, six machines for gateways, one for clients |
| Does the replay of 28.8 billion readings hold beside the storm, with a machine lost? | It stores over 500 GB, and generating it takes more cores than one machine has | As many log machines as that needs disks |
| Does the storm run on 1,000 one-core machines, with a worker paused? | The question is the count | First about 150, then 1,000 once |
| What breaks at ten times the grid? | An idle cluster of that size took 57 GB here, before any load | The same nine servers |

### The runs

Each is one run with TLS. *Steal* is the share of a machine's time that its hypervisor withheld. No run lost an acknowledged reading.

| Commit, seed | Servers | Load and faults | p50 / p99, ms | Longest gap, ms | Violations |
|---|---|---|---|---|---|
| `e70ebad4`, 9501 | 9 of 8 cores | The storm, 60 s. Four servers had 17 to 43% steal. | 810 / 1,641 | 1,446 | 0 |
| The same | 9 | 120 s, five power losses. The simulator was 372 ms late at p99, and gateways up to 5.7 s after one fault. | 719 / 1,742 | 1,326 | 0 |
| The same | 9 | 300 s, three pauses, three partitions, a destroyed host, a restart | 794 / 2,023 | 1,606 | 0 |
| `e0ed7a17`, 9502 | 222 | 60 s, a paused worker: the rehearsal, and the replay's baseline | 474 / 1,280 | 944 | 0 |
| The same | 222 | The full replay, a destroyed log machine | 508 / 1,983 | 2,325 | 1, of P12 |
| `5b6edb1b`, 9503 | 316 | 300 s, a paused worker | 420 / 2,444 | 1,903 | 0 |
| `bd182153`, 9504 | 9 | Ten times the grid, 45 s | 1,531 / 2,372 | 1,241 | 33 of P3, 1 of P8 |
| `bd182153`, 9505 | 9 | The storm, 300 s | 341 / 851 | 811 | 0 |
| `68073bce` with the change of `7a9cb839`, 9505 | 9 | 120 s, five power losses | 455 / 1,562 | 1,108 | 0 |
| The same | 9 | 300 s, the third row's faults | 400 / 869 | 1,405 | 0 |

The last four rows had other machines than the first three, with less steal, so the difference between them is not only the code's. One more run was void: its disks had been
emptied, but the administrator's directory had not been renewed, and `cluster bootstrap` rightly refused to format them again.

### Where the time goes

Means of the samples around the median, and of the slowest 1%, in ms.

| Run | Total | To the as-of time | Lag and request | Frames | Solve and labels | Store | Commit | Delivery |
|---|---|---|---|---|---|---|---|---|
| 9 servers, `e70ebad4` | 802 | -19 | 177 | 218 | 177 | 52 | 138 | 60 |
| 9 servers, `bd182153` | 342 | -44 | 105 | 99 | 82 | 28 | 52 | 21 |
| Its slowest 1% | 952 | -39 | 228 | 109 | 196 | 73 | 325 | 60 |
| 222 one-core servers | 470 | -37 | 175 | 53 | 105 | 28 | 94 | 52 |
| Ten times the grid | 1,526 | 292 | 164 | 325 | 491 | 117 | 46 | 90 |

- **One slow machine sets the pace.** In the run of `bd182153`, p50 / p99 were 288 / 705 ms for 165 s, and 442 / 950 afterwards. The steal of a machine with an etcd member, a
  sequencer and a worker had risen from 3 to 42%. The commit is the largest part of the tail.
- The last flush is sent 100 ms after the as-of time, and reaches the replica that builds frames at 156 (211 at `e70ebad4`; 125 with 60 shards). Writers were 52 to 83% busy, with rounds of 5 to 14 ms.
- The guess that touching memory beforehand would help was not confirmed. Touching 20 GB took 46 to 73 s although 16 GB had been touched and freed before.
- Past states time out once a history node's machine is lost: the other cannot answer one a second.
- In the first destruction, one spare had 4.6 GB but was still catching up over 4 minutes after the loss. Its machine had 43% steal. In the second, both had caught up after 135 s.

### The replay

All but 0.41 billion readings were replayed in the scenario's 600 s. Of the 60 shards, 55 finished, after 264 to 587 s. The other five ran at 0.4 to 0.8M readings/s.
One had lost the destroyed machine, and the slowest had a replica with 51% steal. The suspicion, not confirmed, is that the [disk budget](disk-budget.md) blames replay for slow syncs that
it does not cause, and that the shard follows that replica. The log machines were only about half busy.

| Seconds | p50 | p90 | p99, ms |
|---|---|---|---|
| Before the replay (15 s with steps) | 433 | 518 | 613 |
| Another run without replay, with a paused worker | 474 | 657 | 1,280 |
| The whole replay | 513 | 860 | 2,000 |
| Without seconds 176 to 188 | 508 | 826 | 1,577 |
| The last 120 s, with at most twelve shards replaying | 460 | 671 | 1,386 |

The longest gaps, from second 178 to 186, first looked like the replacement of the lost replica at second 182. But the clients' machine had 69% steal then, and the clients skipped versions that
had been committed. The ratio to the other run is 1.56, or 1.23 without those seconds; P12 counts as violated either way, because the checker's ratio is 3.3.

### 500 machines

No more than 500 machines could be had, so the run with 1,000 was not made. The pause of a worker left no gap over 610 ms. The misses came from seconds 69 to 95, without any
injected fault: the machines of two etcd members were saturated, commits stalled, and the sequencers took the term from each other twice. Outside those seconds p99 was 998 ms.
The first member's machine was 90% busy even before, 22% of it steal.

etcd's revision showed why it had no slack: each of the 308 log nodes and spares replaced its disk token every 10 s, 31 writes a second beside 4.4 commits. Since a restarted replica always
needs both peers, the token decides nothing about a disk. It still tells a node that the store has gone back to before a drain request.

| Option | Verdict |
|---|---|
| Lengthen the interval with the node count | Bounds the writes, but delays the protection of a drain request |
| Remove the token | A rollback would then cancel a drain silently |
| **Replace it at a start, and periodically only during a drain** | Chosen (`7a9cb839`). An idle node writes nothing, which `tests/log/test_disk_registration.py` checks. |

By the [measured costs](metadata-load.md) of a read and a confirmed write, that saves about 0.25 of etcd's 1.27 cores there. **It was not measured on a large cluster.** Every member also still lists all nodes'
records every 20 s, to find a spare, which grows with the square of the cluster.

### Ten times the grid

On one machine, an idle cluster of 30 nodes took about 57 GB, and over 9 minutes to start on two cores. It was given no load. `cluster init` took 74 s.

On nine servers nothing failed outright but history. Frame requests and the head had been expected to break first. A commit took 46 ms, no longer than on the usual grid.

- A log node holds 1.5 GB before any reading, whatever its share: its model, catalog and step detector have rows for all 14M sensors.
- The merge tree took 327 ms, of which a worker computed for 65. One worker was last in 41 of 59 versions, probably the one with the top merges.
- While the workers started, one was found silent, and six others briefly shared all 3,000 areas.
- The inspector had not finished 4 minutes after the run, so accuracy, P11 and most of P5 are unchecked.
