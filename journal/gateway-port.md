# The gateway port: 60,000 batches per second over TLS

## Problem

The prototype took 3.4 cores for 6,000 TLS gateways. The first product version put all twelve log nodes at 0.95 cores,
with a normal day nearly as expensive as the storm: the cost follows batches and log entries, not readings. Worse, a
stall of 1.5 s took 12 s to decay, and on a starved machine throughput fell to a tenth.

All figures are from a shared virtual machine with a load average of 15 to 70. Pairs ran side by side.

## CPU per batch

One node with 500 connections and 5,000 batches/s, doing nothing but receiving and acknowledging, two runs each:

| Variant | Cores | Kept |
|---|---|---|
| uvloop with its own TLS | 0.271, 0.268 | |
| uvloop with our TLS layer on memory buffers | 0.249, 0.252 | Yes |
| The same, with all sockets polled once per group commit | 0.227, 0.216 | Yes |
| The same, acknowledging every fourth batch | 0.164, against 0.209 | No: a reading would be on screens before its acknowledgement, and failover would take 0.5 s |
| All reads, then all decryptions; likewise for writes | 0.182 to 0.197, against 0.185 to 0.189 | No gain |

That leaves about 37 microseconds per batch, or 2.2 cores for the storm. About half is the kernel, mostly the send of the
acknowledgement, which on loopback includes waking the gateway's process. Validation is one kernel call per group and
costs 0.02 cores per shard. I expected Python to dominate; it is a fifth.

| Whole node, one shard of the storm (the predecessor of `experiments/log_shard/measure_shard.py`) | Cores of three nodes | Frame wait p50 / p99, ms | Acknowledgement p99, ms |
|---|---|---|---|
| Group commit every 10 ms | 2.83 | 14.1 / 32.7 | 200 |
| Every 20 ms (chosen) | 2.48 | 11.1 / 30.1 | 184 |
| Another pair: table on the event loop (chosen) | 2.49 | 9.9 / 25.2 | 119 |
| Table on its own thread (`experiments/table_thread.patch`, against the commit that added it) | 2.69 | 15.7 / 40.7 | 65 |

The thread helps acknowledgements, but every GIL handover needs the scheduler, and frames are what freshness waits for.

## Handshakes

A handshake costs 4.4 ms on each side here, because the host's OpenSSL configuration prefers P-384. Pinning X25519 would
take 0.55 ms on the server, but would override the host's policy, so the product avoids handshakes instead. With a plain
200 ms timeout, every stall made all gateways reconnect, and handshakes were half of a log node's CPU. These changes were
made together and not measured singly:

- Handshakes run in threads, so they never stall frames or replication.
- A client tells silence (200 ms) from slowness (1 s), discounts its own event loop's lag, and doubles the timeouts.
- It cancels an attempt when the old connection recovers, and keeps a connection that it leaves as a standby.
- A second attempt joins the first after 2.5 s, not 0.25 s. In a reconnection storm every handshake is slow.
- It opens no replay connection while the live one is delayed.

Standbys that are opened in advance [came later](one-writer.md).

They were not enough. The rest of the collapse was caused by refusals; see [admission control](admission-control.md).

## What remains

One shard of the storm takes 2.5 cores, so four take about 10, where the design allowed 4. On a normal day a node's 0.65
cores are roughly 0.26 for the port, 0.17 for the table and frames at 20 per second, and 0.2 for replication and disk.
With the machine at a load average of 68, twelve nodes received only 5.9 cores between them and acknowledged 46% of the
storm, with refusals for the rest. In a later run of the whole system, also on a busy machine and with fewer frame
requests, they acknowledged all 19.9M readings/s on 6.1 cores, with 27 retries and a p50 / p99 of 81 / 748 ms. The
untried gains are smaller frame rows, and rebuilding only the changed quantities.

## Where a storm node's CPU goes

Thread CPU time around each handler, in thousandths of a core for one of twelve nodes in the full storm, with packing and without
TLS, at 9 versions/s on a busy shared machine:

| Work | Takes | For each |
|---|---|---|
| Send acknowledgements | 80 | 16 microseconds a batch; 13 are the kernel's, which on loopback also does the gateway's receive and wake-up |
| Read batches | 56 | 11 microseconds a batch |
| Validate, admit and pack | 39 | |
| Write to `/dev/shm`, and wake the writer threads | 125 | 0.85 ms a write |
| Pushes and statuses | 75 | |
| Apply readings to the table | 112 | |
| Vote and send frames | 50 | |

| Change | Effect by itself | Kept |
|---|---|---|
| Read and acknowledge unencrypted sockets in two Numba kernels that call `recv` and `send` | 145 to 124, on two replicas of one run | Not then (`experiments/direct_sockets.patch`, for commit `7e2d96a`): it was a second read path, which gateways with TLS could not use. [A later form](log-costs.md#entries-batches-and-cache-misses) reads for both. |
| Reno instead of the host's BBR for the acknowledgements | 124 to 115 in that run, which is near the noise | No: it overrides the host's policy |
| Group commit every 33 ms instead of 20 | About 15 less | No: 7 ms more mean wait |

I expected the kernels to halve the cost of a batch, and the longer interval to save a third of the log's. In both cases the
operating system's work for each byte and each socket dominates.

A branch-free first pass of validation was slower: 4.1 instead of 3.5 ns per reading.

With TLS, a quarter-size storm took 120 instead of 46 thousandths of a core for reading and 112 instead of 76 for acknowledging,
or 22 microseconds more for each batch. In a loop over 500 sessions without sockets, OpenSSL 3.0 alone takes 9 microseconds to decrypt
1 kB and 7 to encrypt 12 bytes. The kernels would save little of that. Kernel TLS would let them apply unchanged, but
Python 3.11 cannot enable it, and a record layer of our own is not worth its risk.

## The gateways' end

With TLS, the benchmark's ten gateway processes were saturated. A flush costs a process's event loop 85 µs, and 100 to 130 with TLS: the kernel 20, OpenSSL 20, and most of the rest
the client's Python. In a tight loop that Python takes 14 µs. The difference is [cache misses](log-costs.md#entries-batches-and-cache-misses), which a real gateway, with one client, does not have.

The runs of 561 / 1,092 and 1,359 / 3,000 ms were single ones, on either side of that limit; I found no commit between them that explains the difference. Two things pushed a process over it:
the standby handshakes ran during the storm, and **ticks multiplied under load**. A link without a standby, with a lengthened timeout or with a batch over 200 ms old was examined every 40 ms
instead of every 200, which took 19% of a saturated process.

| Change | Gain by itself |
|---|---|
| A link is examined only when a timeout can expire, or during a switch | In an overloaded full storm, ticks then took 9% of the event loops |
| Due times in one array; an acknowledged gateway's flush postpones its tick | 3% of a process |
| A gateway leaves the writer only for its standby | Not measured. With TLS one writer cannot take a storm's shard. Half of the gateways that it asked to move had their standby at the other follower, and 350 of 1,500 opened a third connection within 15 s. |
| The benchmark uses a process for every 375 gateways with TLS | Event loops at 0.50 of a core in the full storm. That is no gain of the product, and the traffic is the same. |
| The simulator's record by flush, and huge pages | 4%; with TLS, huge pages alone gave 6% |

Together, a process takes 5% less, and 2 to 9% with TLS.

| What failed | Result |
|---|---|
| The first form of the slower ticks | The links that awaited a handshake fell into step, and a process starts only one in each tick: 15 a second instead of 25. Their ticks now have jitter. Two full TLS storms had this fault, and took 1,442 / 2,673 and 1,293 / 2,043 ms with all replicas writing. In the second the simulator was on time, and log nodes took 10.0 cores and waited for 6.7 more, so the machine may be too small in any case. |
| Collect a millisecond's writes, or acknowledgements, and handle them in series | No gain, so cold code is not the cause |
| Sleep between flushes outside `epoll`, so that acknowledgements wake nobody | No gain on either end |
| `__slots__` for the client's nine classes | 4%, for about 120 lines of names. Not kept. |

## Slow readers

`tests/ingest/test_slow_readers.py` fills a real socket with acknowledgements, with and without TLS. All 1,500 arrive in order, and another gateway is answered meanwhile. It fails if the transport mishandles a partial write.
Its first version failed on busy cores, because a batch that is read over 1 s late is rightly refused without a clock proof. Its clocks are now constant.
