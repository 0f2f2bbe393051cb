# From 12 to 1,000 separate machines

All machines are virtual, and servers have one core and 4 GiB. Traffic passes through a tunnel that runs on the machine's
own core and is not charged to the process. Processors differ by up to a factor of 2, and the hypervisor withheld 10 to 25% of
a busy core. Above 256 machines, a link that was idle for 30 s delays its next packet. TLS is on everywhere, and each row
below is one run. docs/scaling.md has the current figures.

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
worker's areas, not by the cluster. Frames took 50 ms at the median with 25 shards and 56 ms with 100.
