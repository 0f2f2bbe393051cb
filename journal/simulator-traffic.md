# Simulated traffic: counter-based random numbers and real clients

## Problem

6,000 `GatewayClient` connections must offer 20 million readings/s on schedule, on a machine that also runs the
cluster. The checker must know, without a record of a billion readings, what was offered and which reading of each
sensor was newest at any time. All figures here come from a shared 32-core machine that was running other work.

## No generator state

A stateful generator per gateway would need queues for late readings, and a checker would have to replay a run from
its start. Instead every random number is a hash of the seed and of what it decides:

- A reading's noise is a hash of its identity, so a duplicate has the same value by construction.
- A burst has one delay. Flush j finds its late readings by asking about ten earlier bursts whether their delay ends
  at j, and generating that interval again.
- The reference's readings are found by generating the last 5 s again: 1.9 to 4.2 s for one time at full size.
- Checksums are accumulated for everything offered. Unacknowledged flushes are generated again and subtracted, so an
  acknowledgement costs one array store.

Identities must never collide, although the busiest gateway sends up to 700,000 readings in one flush. Periodic
samples take distinct even microseconds of their interval, power flows take times that are 1 modulo 4, and chatter
3 modulo 4. A clock that jumps back would break this, so a wrong clock is wrong for the whole run.

| Kernel, storm rate | Cores |
|---|---|
| Select identities and compute values | 1.16 |
| Encode | 0.10 |
| Checksums | 0.18 |

Wrong guess: Numba's reference counting in the helper functions. Compiling without it gave 1.17 cores against 1.18.
The same kernel takes 10 ns per reading on one gateway in a loop and 58 ns across all gateways, which points to cache
misses; it was left alone, because the clients cost more than three times as much.

## Holding the schedule

Flushes cost more than readings: about 0.1 ms each with TLS, mostly system calls, OpenSSL and the client's Python,
and there are 60,000 per second. Storm traffic against a server that only acknowledges, single runs:

| Design | Processes | Cores | Schedule lag, p99, per process |
|---|---|---|---|
| One kernel call per 2 ms slot, on the event loop; 4 server processes | 6 | 5.9 | 3 s; 13 to 46% of flushes skipped |
| The same; 8 server processes, 12 s | 8 | 6.2 | 5 to 258 ms |
| One kernel call per interval, one interval ahead, in a thread; 45 s, machine load 20 | 8 | 7.2 | 30 to 60 ms |
| The same, with paced connections and a revised client; machine load 12 to 16 | 10 | 6.8 | 3.4 to 5.7 ms |

In the second design half of the processes fell behind, probably while a busy gateway of theirs was inside the front.
The thread takes that work off the event loop. Gateways are also dealt to processes by their Zipf rank, and the storm
uses ten processes, since eight are too close to one core each.

## One-core virtual machines

A cluster run with 300 gateways per one-core machine missed its schedule by 3.7 s although the process used only 0.45
cores. The suspects were compilation, the generator thread and handshakes. Against a server that only acknowledges,
single runs of 10 s:

| Gateways | Process, cores | Whole machine, cores | Schedule lag, p99 |
|---|---|---|---|
| 150 | 0.23 | 0.53 | 2.3 ms |
| 300 | 0.30 | 0.94 | 32 ms |

On those machines every packet passes through a tunnel that runs on the same core and is not charged to the process.
At 300 gateways nothing is left for retransmissions or handshakes, and that run also had 67,000 refusals, whose cause
was not recorded. Such a machine holds about 150 gateways.

## Connection storms

The first profile showed 30% of a gateway process in TLS handshakes in the middle of a run: a late process takes its
own lag for a slow server, and switches replicas. A handshake cost 4 to 5 ms on each side, because that machine's
OpenSSL configuration prefers P-384 (X25519 measured 1.2 ms for the client and 0.55 ms for the server).

Reconnecting all of a process's 750 gateways at once stopped its schedule for about 20 s, and the last gateway was
back after 25 s. That is an artefact of the simulator, since real gateways have a processor each. A process now starts
a handshake only while its lag is under 10 ms, and a late process sends for 5 ms before it yields. The wait is counted
in `reconnect_max_s`. On one machine the server therefore sees a mass reconnection spread over seconds.

## Backlog

300 million readings spread evenly over four hours would be 58 readings per batch, because a batch spans at most
16.7 s. The run would then measure per-batch overhead. A small backlog instead uses evenly spaced 10 s windows, the
same for all gateways, with about 2,000 readings per batch. Generating, encoding and summing takes one core for
19 million readings/s at that size, and for 27 million at the full 28.8 billion.

Bug found by the first end-to-end run: the backlog's last one-minute checksum interval was aligned to the epoch and
covered live readings, which the checker reported as a P2 violation. The intervals now end where the backlog ends.

## Choices that the workload leaves open

A burst lasts 1 s, impairs 80% of one gateway's readings in one way, and the five kinds are equally likely. A noisy
reading has three times the normal noise. Online gateways make up for lost and offline traffic, so that the offered
rate is the stated one on average: 20.02 million/s in a sample of the storm, between 17 and 23 million in one interval.
