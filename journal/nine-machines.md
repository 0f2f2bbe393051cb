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

## The final runs

At `18f21d2c`, alternating with 918fc7be, each with its own placement and gateway library. 45 s each, without the check of accuracy; no run had a violation.

| Machines, seed | `18f21d2c`: p50 / p99; gap, ms | Steal: the three worst servers; the worst other | 918fc7be: the same | Steal |
|---|---|---|---|---|
| Set A, 62520 | 408 / **2,348**; **2,642** | 2.4, 1.4, 1.1; 3.7 | 1,008 / 2,000; 1,255 | 4.4, 3.1, 1.4; 2.3 |
| Set A, 62521 | 400 / **691**; 725 | 4.3, 2.4, 1.4; 1.2 | 810 / 1,691; 1,083 | 3.6, 2.6, 2.3; 1.8 |
| Set A, 62522 | 869 / **1,850**; **4,271** | 4.5, 3.2, 2.1; 1.7 | 651 / 1,577; 918 | 3.6, 2.8, 0.9; 1.8 |
| Set A, 62520 again | 677 / **1,400**; **1,514** | 4.5, 3.3, 2.1; 2.3 | 851 / 2,043; 1,075 | 4.3, 3.6, 1.4; 2.7 |
| Set B, 62524 | 312 / **1,983**; **1,898** | 2.2, 1.1, 0.9; 2.3 | 396 / 779; 540 | 3.0, 0.6, 0.6; 3.4 |
| Set B, 62524 again | 266 / **619**; 642 | 1.1, 0.7, 0.7; 2.1 | 334 / 763; 615 | 2.2, 1.6, 1.4; 1.5 |

The first three pairs ran beside the second replay, which I took for the cause of the steal. It stayed when those machines were gone, so I asked for another set, B, to see the same code on other hosts.

**The aim of 400 ms in the worst run is missed, and no run met it.** The median fell in five of six pairs, p99 in three, and **the longest gap was worse in five.** Three of those were examined:

- With several slow machines the exclusion moves from one to another, and each move makes slow machines adopt areas. That took 1,309 ms once. Another time a returning slow worker was late and was quarantined too: 2,642 ms.
- In the 1,898 ms, a worker that had just returned computed for 1,156 ms between condensing and labelling. Each of the other seven had done so once, for 0.8 to 1.2 s, while the cluster started. It was the first
  run on those machines, as was the one with 2,642 ms, so I suspect a kernel that the warm-up omits and that is compiled at its first use. It was not identified.
- The 4,271 ms were versions that lacked up to 14% of their values, at the start of that run. Three shards then had their gateways divided, some on slow followers with rounds of 50 ms, and gateway machines flushed over 380 ms apart.
  Whether the writers' leaving caused it is not known. A follower without gateways looks healthy even on a slow machine.

### The replay

| Code, seed | p99 with; without replay, ms | P12 | Readings/s | Gap, ms | Notes |
|---|---|---|---|---|---|
| `56840aaa` with this file's changes, 62510 | 429; 400 | Not violated | 44.9M | 525 | Most shards had finished after 400 s; 1.9 billion readings remained. One sample never showed, and 1.6% of the readings waited over 1 s; neither was examined. |
| `18f21d2c`, 62511 | 1,159; 877 | **Violated** | 41.2M | 1,431 | Beside set A. The simulator was 1,446 ms late at p99, and hosts were excluded 17 times. The prober had not finished when the machines were released. |

The baseline is only the 20 s before the replay, so the verdict follows the steal of those seconds.

## What stands in the way

1. **Several slow machines.** Every attempt needs all workers, and a slow machine raises each of its hops from 2 ms to between 6 and 9. On set A the merge tree alone took 42 to 104 ms, against 33. Only one host is excluded,
   since each exclusion gives two workers half as many areas again. An exclusion should not move while the next host is about as slow, and a writer should leave only for hosts that the probes find prompt.
2. **A run's p99 is its worst second or two,** and a slow machine is noticed after 1 to 2 s. Only work that is done twice in advance would help.
3. **Slow gateway and client machines count in full,** and clients stay on a slow API node.
4. **The median is 270 to 300 ms on quiet machines,** for a limit of 175. The last flush is visible 37 ms after it was sent, the solve takes 74 ms with 32 of computing, and delivery 22 to 35.
