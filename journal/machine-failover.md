# Losing a whole machine, and an hour on separate machines

Nine 8-core virtual machines carry the storm with TLS (seed 9102), with three to five nodes each; eleven more simulate gateways and clients.
Release 0.2.0 had gaps of 1.15 s (power loss), 0.93 s (pause) and 1.89 s (partition) on such machines. Each row below is one run. The
machines' speed varied between runs, by about a third, so only large differences mean anything. docs/scaling.md has the current figures.

## Method

Every attempt logged its stages and CPU time, and every tenth one each boundary message with its send and receive times. Following the
last message that each worker waited for gives the critical path.

The first run was void: three 8-core machines for 6,000 gateways lagged by 3 s, limited by their tunnels. Ten machines held the schedule.

## The wrong guess: timeouts

The fault was noticed after 0.3 to 0.35 s, and a standby sequencer had its term after 0.4 to 0.55 s, etcd's election included. The rest of
every gap was the estimator. An undisturbed attempt took 320 to 500 ms, and the first after a failure up to 1.2 s.

| Change, cumulative | Partitions | Solve p50, ms | Longest gap, ms |
|---|---|---|---|
| None (`4b94b2d`) | 3 | 231 | 1,473 |
| None (`50d5273`) | 3 | 376 | 2,950 |
| Waits overlap, the standby inherits lag and timeout, work is deferred at intervals up to 500 ms | 3 | 207 | 1,899 |
| The same, a later estimator (`ba4f1f9`) | 3 | 241 | 1,349 |
| No search in the first attempt after areas move | 4 | 348 | 1,152 |
| The lag grows by at most 350 ms an attempt; every machine in turn | 10 | | 4,196 |
| At most 70 ms of searches in an attempt | 10 | 203 | 1,340 |

Three machines hold replicas of two shards of readings. Only the last two rows cut off all of them.

1. **An abandoned first attempt.** A new leader assumed attempts of 300 ms and no extra lag. Its first one ran past 1.2 s, a healthy worker was
   blamed, and two others got 75 areas each: 2.95 s.
2. **Waits in series.** The check of the term (30 to 110 ms with a dead etcd member), the adoption of areas and the frames each waited for a
   hedge. They now overlap, and a standby reads the head once instead of twice.
3. **Searches of inherited areas** were 180 to 400 ms of the first attempt's critical path. In 40 replayed field instances, with areas moving in
   15% of the attempts, leaving them to the second attempt changed neither the instances with a false value over 1 s (2) nor the coverage
   (0.992). One more instance had a false past state, and one's error ratio rose from 2 to 17.
4. **A version without values.** This is probably the 2 s without coverage that [an earlier check](independent-fault-check.md) saw after a
   power loss. When gateways fail over, the as-of time stands still until the extra lag is reached. With attempts of a second, its age
   grew by more than the 700 ms that replicas keep in hand, and all four shards declined it.
5. **A slow mode that sustains itself.** The budget of 120 solves is meant to take 36 ms, and took 150 to 700. After a long interval the next
   attempt defers nothing, so attempts stayed near a second for 20 s, and two discarded attempts made a gap of 2.7 s. A limit in time ended
   that: 584 versions instead of 324 in the same 150 s, and a p99 of 1.4 instead of 3.0 s. It applies only in workers, so replays stay
   deterministic.

## Not chosen

| Option | Why |
|---|---|
| 16 workers | Gaps of 854, 1,045 and 1,855 ms, and a solve of 279 ms: twice the messages, and the same slowest machine |
| A suspicion timeout of 200 ms | It would gain 100 ms, but single messages were 115 and 217 ms late, which is one TCP retransmission |
| Spreading a lost worker's areas over all others | Not built. A hop on the merge tree takes 5 to 15 ms each way, about what the better balance would save. |
| Starting an attempt before the term is won | Not built. Workers would reject the true leader if the standby then lost. |
| Fewer discarded attempts on slow machines | It trades a gap for a version that mixes moments |

## The end of the first round

At `58b4f26`, with each attempt logged. The partitions are the last row above, which deferred all work, not only searches, at intervals up to 500 ms.

| Fault | Gaps over 1 s, ms | Violations of P5 |
|---|---|---|
| Partitions | 1,192; 1,019; 1,115; 1,179; 1,340 with both leaders | 10 |
| Pauses | 1,406, 1,334 and 1,770 after one fault; 1,232; 1,037. With both leaders: 878 and 781. | 5 |
| Power losses | 1,003; 1,007 with both leaders; 2,665, 4,749 and 1,899 after one fault | 1 |
| The other four power losses | 1,122 and 1,161; 1,031; 1,052. The simulator missed its schedule. | 0 |
| None | 1,322. Freshness p99 was 1,983 ms. | 4 |
| None, repeated to measure stolen CPU | None. Freshness p99 was 1,516 ms, and one machine lost 1.7 times what it used. | 0 |

The target is not met. In the worst case, acknowledgements took over a second at p99, two attempts were discarded for late gateways, and eight
versions missed the coverage target, most of them while the restarted replicas caught up. The two remaining replicas of those shards were probably
short of CPU; that was not sampled, and more shards were not tried. Two history nodes never kept up with one query a second.

## The second round

The same nine machines, with ten 4-core machines for the gateways. Each attempt, commit and receipt was put on one timeline. Most gaps over 1 s were
not the failover itself. Development runs lasted 90 s and had two partitions, a pause and two power losses (seed 301).

| Run | Longest gap, ms | Discarded attempts | Versions | Freshness p99, ms |
|---|---|---|---|---|
| `3f95cfc`, four shards | 2,674 | 10 | 237 | 3,294 |
| `b95fe50`: items 1 to 5, six shards, and searches in idle time. They were not measured one by one. | 1,127 | 0 | 399 | 1,170 |

1. **The lag controller discarded its own probes.** After its hold time the extra lag fell to 0, although these machines always needed 100 ms. That attempt and
   the one already running were discarded: gaps of 1.3, 1.5 and 1.9 s, none at a fault. Replicas now report the arrival delay, and the lag falls to that.
   Small steps were rejected on paper (17 s to shed 1.15 s), and so was the gateways' lead over the as-of time, which slow flushes keep near 0.
2. **The old leader took the term back.** After its partition it heard the workers seconds before the new leader, saw no commit during those discarded attempts, and
   started a term on connections that then timed out one by one: 2.6 s. A leader that found its term ended by a read could also take it back at once.
3. **Log nodes had no slack.** Their event loops were 60 to 85% busy before any fault, and shards 0 and 3 had the same three machines, so two machines took all of a lost one's
   gateways. Six shards, of which no two share more than one machine, cost 2 cores and 3 GiB more.
4. **The suspicion timeout** now follows the heartbeats, and was 180 to 260 ms. That made one lost packet a failure: a healthy worker was found silent four times in 130 s,
   and a sampler showed no stall in its process. Heartbeats now alternate between two connections, and the kernel may retransmit after 50 ms. The next runs had no such case.
5. **The first attempt** asked the dead machine for frames first, every worker wrote keyframes, and a new leader stored its predecessor's manifest only when it committed (140 ms).

Scheduling classes were tried on four 8-core machines, each saturated by a quarter of the storm, two runs each. The machines differed more than the policies.

| Policy | Attempt p50, ms | History p95, s |
|---|---|---|
| Niceness, as it is | 177, 123 | 4.7, 2.3 |
| `SCHED_IDLE` for the background roles | 168, 151 | 23, 15 |
| Time slices of 0.3 to 1 ms for the live roles | 167, 185 | 3.9, 1.9 |
| Both | 84, 176 | 1.5, 25 |

Then each of the nine machines lost power in turn, in 130 s.

| Commit, seed | Longest gaps, ms | Cause |
|---|---|---|
| `03047d5`, 3102 | 1,708, 1,115, 964 | The first two were versions with too little coverage. Frames without the moving gateways started many searches. |
| `4547ac7`, 3103: the as-of time trails by 600 ms after a machine's loss | 1,858, 1,340, 853 | The as-of time fell below that of the lost attempt, and a shard declined it. |
| The same with the sequencer of `e869b53`, 3103 | 1,091, 996, 970 | The leading sequencer's machine; the new leader's first attempt was discarded. |

The last run is the third column below. Each column is 130 s with nine faults of 4 s, seed 3103, which was therefore used to find one bug before them.

| | Partitions | Pauses | Power losses | Target |
|---|---|---|---|---|
| Faults followed by a gap over 1 s | **1** | **1** | **1** | 0 |
| Longest version gap, ms | **1,036** | **1,062** | **1,091** | 1,000 |
| Freshness p50, ms | 601 | 572 | 632 | |
| Freshness p99, ms | **1,414** | **1,332** | **1,442** | 250 |
| Acknowledged within 1 s, % | **99.6** | **99.7** | **99.2** | 99.9 |
| Longest false value, s | 0.25 | 0.77 | 0.27 | 1 |
| Longest wrong breaker position, s | 1.5 | 1.4 | 1.5 | |
| History p95, s | **7.7** | **6.2** | **22** | 2 |
| Server memory, GiB | **27** | 23 | 20 | 24 |
| Promise violations | **600**, of P7 | 0 | 0 | 0 |

A gap is the running attempt, which is lost, about 250 ms to notice the failure, and one more attempt, which is slower than the usual 215 ms.
The violations of P7 are two current versions that showed all 300 areas as stale, just after a partition healed. With power losses,
the gateways fell up to 176 ms behind their schedule.

Still open then:

- After the second partition healed, two versions showed every area as stale, which violates P7. The likely cause, not confirmed, is an API node of that machine
  whose watermark requests had not yet been answered again.
- With partitions the log nodes had 17.6 GiB in all, and the servers 27 GiB. The cause was not investigated.

## The soak

At `da4645d`, before every change above: six 8-core machines, 4M readings/s, seed 9101, and SeaweedFS as the archive.

| Minutes | 5 to 10 | 15 to 20 | 25 to 30 | 35 to 40 | 40 to 45 | 45 to 50 | 55 to 59 |
|---|---|---|---|---|---|---|---|
| Memory, GiB | 18.1 | 18.7 | 19.1 | 19.7 | 19.7 | 20.9 | 27.6 |
| Local disks, GiB | 26.9 | 22.4 | 21.9 | 19.1 | 20.6 | 31.3 | 44.3 |

Freshness p99 was 2,279, 1,501, 1,625 and 2,372 ms in the first four periods of ten minutes, and 2,043 ms from minute 35 to 45. Log nodes grew from
7.8 to 8.8 GiB in all, and what-if nodes from 0.85 to 1.1; whether that levels off is not known.

- **The archive fell behind** on the three busier machines, whose disks reached the alarm level after 7 minutes. Their budget was about 12 MB/s, and
  an upload was charged five times its size, three of them for the page cache and the network. It is now charged twice. That was not measured again.
- **Objects outlived the retention time**, 45 to 155 MB for every two minutes. A segment that expired during its upload left its objects, which
  a test reproduces; pinned segments may be part of that figure.
- **The experiment failed after 45 minutes.** SeaweedFS reclaims one volume in 10 s, less than was deleted. Its disk was full for 75 s in minute 37, and
  for most of the time from minute 45, when it also refused deletions. The log's disks filled, and it refused readings and results, as designed.
  Give such a server several times the retained size.
- **One failed deletion** in the archive ended the whole pass of expiry, so local segments past the retention time stayed too. It now holds up no other segment.
- **Memory grew on the full disks**: history nodes from 1.4 to 2.7 GiB, and workers by half. A failed hedged call kept its last error in a local, and the error's traceback
  kept every caller's arrays until a collection, which is triggered by object counts. Tests show that cycle and its removal; the soak was not repeated.
- The read-back covers the last half of the retention time and found no reading, so this run says nothing about P1 and P2, although the checker listed them. It no longer does.
  Past states had 16 false values, some of them before minute 45.
- The inspector had not finished its checks 5 minutes after the run, when the machines were released. So live values, coverage and P11 are
  unchecked, and the gaps are the clients'. Of those, 41 in the first 45 minutes exceeded 1 s.
