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

Only the last two rows include the machines that hold replicas of two busy shards and are not the slowest one.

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
