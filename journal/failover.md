# Failover within a second

## Problem

With one node killed, paused or cut off, at most 1,000 ms may pass without a version that meets the coverage target.
`faults.toml` showed 1,395 ms with a worker cut off and 1,300 ms with etcd's leader cut off. On
[separate machines](independent-fault-check.md), three faults at log nodes left 1.7 to 2.2 s.

The method was to merge the fault schedule, every node's log and the clients' receipt times into one timeline, on a grid of
6,000 buses. All figures here are from a busy shared machine.

## A worker that was cut off

The cut itself cost about 590 ms: 290 ms of suspicion and one attempt. The 1,395 ms were not reproduced on the small grid, but
the timeline and the code showed three ways to a second abandoned attempt, and each now has a test or is removed.

1. **The return.** A second after the partition healed, the worker's heartbeats flowed while its frame requests still timed out.
   Each TCP connection has its own retransmission backoff, so probation by heartbeats proves one connection. The sequencer now
   has the worker and its neighbours call each other first, and connections that do not answer are replaced. A longer probation
   was rejected: it needs about 6 s, and still admits a worker with one broken link.
2. **The first attempt after the loss** is the slowest, with cold areas and half as many again on two workers, and had the usual
   timeout. Every abandoned attempt now doubles it.
3. **The injector** dropped packets by source port alone. Linux gives one source port to connections of several processes, so with
   6,000 gateways it also cut a few unrelated links. It now matches port pairs.

## etcd

A cut-off leader costs an election. If that took over 500 ms, the standby sequencer also saw a head that had not moved, won the
race for it, and paid a whole attempt on top. `experiments/etcd_failover/measure.py`, longest gap between writes in six faults
of the leader, in ms:

| Heartbeat, election timeout | Killed | Paused | Cut off | Cannot receive | Cannot send |
|---|---|---|---|---|---|
| 30, 300 | 533 | 574 | 542 | 846 | 1,035 |
| 20, 200 (chosen) | 332 | 388 | 385 | 618 | 721 |
| 15, 150 | 264 | 318 | 386 | 539 | 700 |

150 ms gains little more, and leaves less room for a slow fsync, which blocks the leader's heartbeats. With 200 ms most elections
end before the standby's timer, so the sequencer needed no change.

## Log nodes that are short of CPU

On idle log nodes no fault left a gap over 400 ms. `experiments/saturated_log/` puts a shard's three replicas on one core beside a
busy process, which reproduces the gaps. Its timelines and the code showed seven causes.

| Cause | Change |
|---|---|
| A hedged request never asked a replica again once it had declined. With the third replica silent, one moment of lag on the other two cost the whole 350 ms, and the frame. | Replicas that declined are asked every 10 ms |
| The hedge after a fixed 50 ms made every saturated replica build every frame | Twice the mean latency, up to 200 ms |
| After 350 ms the version went out without the shard, which helps nobody if the shard is merely slow | 550 ms; two workers that report the wait extend the attempt's deadline |
| A replica had to prove completeness up to 200 ms before *now*. One whose proof always takes longer could never answer. | Up to 80 ms before the as-of time, which is the same for a prompt request |
| With [extra lag](as-of-lag.md) above 0.9 s, the other replicas had advanced their tables past the as-of time, and declined | The serving replica tells them the lag |
| A manifest's hedge delay grew to 600 ms. The commit waited, so the standby sequencer took over, and then waited for the same replica. | At most 100 ms for manifests, and 300 ms for parts |
| Slow acknowledgements had doubled gateways' timeouts up to 4 s, so they stayed on a silent replica. Its voltages turn unknown when a gateway is 1 s late. | Silence is limited to 500 ms or twice the longest recent one. A handshake that turns out unnecessary is kept as a standby, so there are at most two per gateway. |

The last was unexpected: versions had all their frames and still lacked 5% of the values, spread evenly over the areas. It showed
only in the gateways' acknowledgement times, which reached 3 s for a 3 s fault.

A replica whose live replication lags also delays bulk copies to a spare by 400 ms each. Refusing them would leave a saturated
shard with two copies forever.

The gain is shown less well than the causes, because the load that the shard can carry varies with the host. Longest gap without a
covered version, in ms:

| Load | Changes off | Changes on |
|---|---|---|
| 400,000 readings/s, six faults; one run each, with the first four changes and the delayed copies | 4,600 | 1,940; 4,321 with only the first three |
| 300,000 readings/s, three runs each: the first 10 s, with one fault, while the shard was still overloaded from being pinned | 2,940; 535; 2,353 | 2,489; under 500; 908 |
| The same runs: the other six faults, and the spare's copy | 535 at most | Under 500 |
| 1.2M readings/s, more than the shard can acknowledge | Over 10,000 | Over 10,000 |

So a shard with no spare CPU still misses the target, with or without a fault. The changes were not repeated on separate machines.

**A change that made it worse.** The limit on silence was first a fixed 500 ms. In an overload every replica is silent for that long,
so gateways moved from one standby connection to the next and resent everything each time. Retry signals rose from 5,000 to 16,000
per run to about 50,000, and in one run the shard never recovered. With the limit following recent silences, the count was the
lowest of the variants (11,000 against 15,000 to 23,000, one run each).

## Result

Full-size grid, one run each; the longest gap, in ms:

| Scenario | Readings/s | Gap | Fault |
|---|---|---|---|
| `faults.toml`, on a quiet machine | 5M | 816 | etcd's leader cut off; the other faults 694 at most |
| `faults.toml`, with the host short of CPU | 20M | 773 | The leading sequencer cut off |
| Six of its faults, on the shared machine | 20M | 810 | The leading sequencer paused; etcd's leader cut off twice, 466 at most |
| The same six after all changes, with another seed | 20M | 577 | The leading sequencer paused; the other faults under 500 |
| `stall.toml` after all changes, on the shared machine | 20M | 491 | The error ratio in the paused areas and their neighbours was 1.19 |
| `one_way_partitions.toml` | 5M | 695 | The leading sequencer cannot receive |
| `disk_faults.toml` | 5M | 500 | |

None had a violation. A silent sequencer costs 300 to 350 ms of suspicion, two reads of the head and a write, one attempt, and the
time since the last version. A shorter suspicion timeout would buy margin with false takeovers on busy one-core machines, so it stays.
