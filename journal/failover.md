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

On idle log nodes no fault left a gap over 400 ms. `experiments/saturated_log/` puts a shard and its spare on one core beside a busy
process, which reproduces the gaps. There were five causes.

| Cause | Change |
|---|---|
| A hedged request never asked a replica again once it had declined. With the third replica silent, one moment of lag on the other two cost the whole 350 ms, and the frame. | Replicas that declined are asked every 10 ms |
| The hedge after a fixed 50 ms made every saturated replica build every frame | Twice the mean latency, up to 200 ms |
| After 350 ms the version went out without the shard, which helps nobody if the shard is merely slow | 550 ms; two workers that report the wait extend the attempt's deadline |
| A replica had to prove completeness up to 200 ms before *now*. One whose proof always takes longer could never answer. | Up to 80 ms before the as-of time, which is the same for a prompt request |
| Slow acknowledgements had doubled gateways' timeouts up to 4 s, so they stayed on a silent replica. Its voltages turn unknown when a gateway is 1 s late. | Silence is limited to 500 ms. A handshake that turns out unnecessary is kept as a standby, so there are at most two per gateway. |

The last was a surprise: versions had all their frames and still lacked 5% of the values, spread evenly over the areas. It showed
only in the gateways' acknowledgement times, which reached 3 s for a 3 s fault.

A replica whose live replication lags also delays bulk copies to a spare by 400 ms each. Refusing them would leave a saturated
shard with two copies forever.
