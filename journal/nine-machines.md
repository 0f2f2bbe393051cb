# The storm on nine machines: what a version waits for

## The questions

Each was written down before its machines were started.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| With TLS, p99 was 851 ms on nine machines and 295 ms on one. In which phase is the difference, and on which machine? | Loopback has no round trip, no retransmission and no machine that is slower than the others, and with TLS the simulator fills the machine | Nine 8-core servers, six 4-core machines for gateways, one of 8 cores for clients |
| Which faults of one machine leave the longest gaps, and where does their time go? | A killed process keeps its page cache, and takes no other role with it | The same |
| Does moving the work off a slow machine pay, and what do the other changes gain? | One machine has no slower part | The same |
| Does the four-hour replay violate P12, now that the versions' age limits it? | It stores over 500 GB | A machine has 22 GB of free disk, so 48 servers with 24 shards; 24 machines for gateways |
| With all of the round's changes, is p99 at most 400 ms, is no gap over 1 s, and does the gentler limit finish the replay without violating P12? | As above | Both clusters, with 8-core gateway machines for the nine |

Servers are virtual machines whose traffic passes through a tunnel on their own cores, with a round trip of 2.3 to 3.9 ms, and 10 to 14 at p99. *Steal* is the CPU that the
hypervisor withheld, in cores. It comes and goes within seconds and decides each run's p99, so single runs show only which phase changed.

## Where the time goes at 918fc7be

`storm.toml` with six shards and TLS, seed 62500, 45 s: **p50 300 ms, p99 508**. The limit is about 175 ms: the 146 of [one machine](where-the-time-goes.md), plus 1.5 ms for each of 19
hops in series (3 for the last flush, 1 for frames, 4 for the least exchange between workers, 4 for the store, 5 for the commit, 2 for delivery).

In ms after the as-of time; medians over versions. The use of time is the mean of the first 90% of the workers.

| Phase | Half | 90% | Last | Last, at p99 | Computing | In the kernel | Searching | Queued | Blocked on the network or others | The last one's excess |
|---|---|---|---|---|---|---|---|---|---|---|
| Lag and request | 144 | 146 | 146 | 196 | | | | | | |
| Frames and loading | 179 | 187 | 189 | 253 | 21 | 1 | 2 | 1 | 25 | blocked 6, work 3 |
| Condensing | 198 | 201 | 203 | 266 | 7 | 1 | 1 | 0 | 10 | work 2 |
| Merge tree | 231 | 237 | 240 | 310 | 9 | 1 | 2 | 0 | 21 | blocked 7 |
| Labels | 259 | 263 | 265 | 335 | 16 | 1 | 0 | 0 | 10 | work 4 |
| Store | 282 | 290 | 291 | 370 | 8 | 1 | 1 | 0 | 13 | late start 5, work 3 |
| Commit | | | 338 | 460 | | | | | | |
| Clients | 353 | 362 | 368 | 599 | | | | | | |

| Freshness samples, ms | Total | As-of | Lag and request | Frames | Solve and labels | Store | Commit | Delivery |
|---|---|---|---|---|---|---|---|---|
| Median | 298 | -45 | 84 | 83 | 74 | 27 | 52 | 22 |
| Slowest 1% | 535 | -28 | 79 | 110 | 86 | 61 | 79 | 136 |

Machines were 29 to 46% busy, and a synchronous write took 2 ms (p99 7 to 15): they mostly wait for each other. The worker that labelled last in 101 of 248 versions
was on the machine with most steal, 1.2 cores.

1. **Three machines had all six writers, and the result shard too.** Placement deals replicas in rows and columns of a 3 by 3 square, and the writer is member `shard % 3`: the diagonal. Those
   machines handled 120,000 segments a second, and the others 20,000 to 40,000. Every part and manifest queued behind that.
2. **The slowest deliveries were lost packets.** In 7 versions up to 14 clients got theirs 170 to 300 ms after the others. Only connections between nodes had a short retransmission timeout.
3. **Every other slow version of three runs coincided with over 1.4 cores of steal on one machine.** A writer there took 25 to 60 ms for a round instead of 9, for 7 s, and kept its gateways:
   flushes took 300 ms to the replicas, and the watermark held every version back. A worker there raised the solve from 70 to between 100 and 130 ms.

## Changes

| Change | Effect by itself |
|---|---|
| Writers are matched to hosts, and count as load, so that the result shard and etcd go to the others | Median commit 52 and 43 ms in two runs before, 33 after; store 27 and 32, then 21; the manifest's write 16 in both, then 8 |
| A retransmission timeout of 50 ms to clients and from gateways | Delivery to the last client, at p99: 243 and 304 ms in the two runs before, 143 with the same value set for the whole kernel |
| The head's writes are confirmed by watch streams, and go to the nearest leader | By count, 5 hops instead of 8 and one request instead of two. **No gain shown:** the median swap took 18.7 ms before and 19.1 after, in runs with different steal. Its use is that a slow follower is no longer on the path. |

Choosing each shard's least loaded host in turn still left two writers on one of nine hosts in three racks, so it is an assignment problem now.

## A slow machine

`experiments/host_loss/slow_machine.py` takes half of every core in bursts of 8 ms, for 22 s. That gives the round trips that 2 to 3 cores of steal gave: 11 to 17 ms on average, against 4 to 6.
Median freshness in ms, from 5 s after it began; seed 62503, one run each, all with the new placement:

| The slow machine has | 918fc7be | Writers leave; workers are judged by their store time | Writers leave; hosts are judged by round trips (chosen) |
|---|---|---|---|
| Nothing; between the episodes | 306 to 364 | 262 to 301 | 297 to 400, with a slow gateway machine, and a server that was really slow |
| The leading sequencer, etcd, a worker and a result replica | 441 | 306 | 421; the really slow server was excluded instead until the last 3 s |
| The same roles, on the other sequencer's machine | 536 | 428; not noticed | 348 |
| A writer and a worker | 407 | 320; only the writer left | 362 |

The machines' own noise is as large as the effect, so the phases say more. In the third row the commit took 131, 116 and 27 ms, and condensing and the merge tree 85, 71 and 50. In the fourth,
frames took 146, 106 and 107 ms.

- **Workers' store times** (`experiments/slow_hosts_by_store_time.patch`) need no messages, and I expected them to depend only on the worker's machine. But a slow result replica delays a third of
  the workers as much: 32 to 43 ms on the slow machine, and up to 59 on healthy ones. And only a trial shows recovery; one left a gap of 923 ms.
- **Round trips to an idle process** separated every slow episode of four runs from every other machine, and found the host within 1 to 2 s. A sequencer cannot see that its own machine is slow, so standbys probe too.
- **A handover that raced with the old leader's commits** took 1.6 s. The leader now holds its commits for 250 ms, and the standby had the term after 120 and 190 ms.
- **Each change of workers costs one version 250 to 400 ms,** so an episode of a few seconds is not worth it. An exclusion therefore lasts 30 s beyond the episode.
- **A host can be slow only while it has work.** In the replay's run one was excluded five times in 190 s, twice within 4 s of its return. The exclusion now doubles when it recurs.
- **Not built:** computing the top of the merge tree on every worker would save three hops of 2.5 ms, and send 7 MB instead of 2 in each attempt. Its messages have 210 to 420 kB.

## Faults

Eight faults at 918fc7be (pauses, partitions, power losses, and disks limited to 20 operations a second) left gaps of up to 795 ms. That one divides into 245 ms to notice the failure, 250 to adopt
19 areas, of which 172 were CPU, 150 for three rounds, 60 to store keyframes, 35 to commit and 50 to deliver. A planned return cost up to 676 ms, because resetting a used area built its tables anew.

The new placement put both sequencers beside etcd members. When one machine had both leaders, its loss left **1,068 and 1,520 ms**: an election, the takeover and the first attempt in series.
A standby's first requests also waited 50 to 90 ms for TLS handshakes.

| Change | Effect |
|---|---|
| The leading sequencer asks an etcd leader on its host to hand over | With the next two, six faults of those machines and of etcd's leader left at most 839 ms. They were not measured apart. |
| A standby keeps a leader's connections open | A term's first request reached the last worker after 6 to 30 ms, instead of 84 to 127 |
| An area's checkpoint codec, and a home area's initial tables, are built at the start | The slowest worker's frames and adoption took 93 to 175 ms after a loss, against 90 to 265 |

Spreading a lost worker's areas over all others would save about 120 ms of adoption, but makes every worker write keyframes, and adds six hops to each later attempt. It was not built.

## What failed

| Attempt | Result |
|---|---|
| CUBIC instead of these machines' BBR, whose pacing I suspected of delaying bursts | `experiments/burst_latency`, beside the storm, medians of nine pairs: 3.4 against 3.6 ms for 2 kB, 5.7 against 7.9 for 350 kB, 14.8 against 12.9 for 1.5 MB. In a whole run the API nodes retransmitted five times as often. Not changed. |
