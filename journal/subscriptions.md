# Delivering versions to 90 clients

## Problem

Fan-out is the last hop of freshness: about 20 versions a second of about 400 kB each, to 5 whole-grid clients and 85 that
follow 10 areas, within about one core. The same nodes serve 70 MB exports, and any client may stop reading.

The figures below are from `experiments/measure_api.py` on a shared 32-core machine at a load average of about 30, so the
tails are pessimistic. Both API nodes share one process there, as do all 90 clients, over TLS. Delay is from the commit to
the client's iterator.

## Decisions

**Forward the workers' bytes.** A node reads each version's parts once, and joins the areas of each subscriber. It never
decodes, and does not import Numba. A profile is flat: TLS and socket writes are about a fifth, and no function of ours is
over 6%. The result is 1,800 updates/s on 0.48 cores for both nodes.

**A window instead of a queue.** Options for a slow client:

| Option | Outcome |
|---|---|
| A bounded queue per client, then disconnect | A slow client shows old versions before it is dropped, and then needs all keyframes again |
| Send the newest whenever TCP accepts it | Bounded memory, but several megabytes of kernel buffers still delay the client by seconds |
| At most 4 unacknowledged updates, always the newest (chosen) | Bounded memory and delay. Deltas refer to a keyframe, so skipping costs nothing. |

The first two were rejected on paper. The acknowledgement also serves as the request that renews the
[claim to be current](staleness.md), so it adds no message.

**Standby sockets instead of reconnecting.** A hung node closes nothing, so a client can only notice silence. But silence
is also what every client sees when publishing itself pauses, and 90 TLS reconnections every 250 ms would arrive at the worst
moment. Each client therefore keeps an idle socket to every node. After 250 ms of silence it subscribes on one more, and
pauses the others when one delivers. A false alarm costs one duplicate update. An update over 1 s old used to count as silence,
which [kept overloaded API nodes overloaded](separate-machines.md#the-full-replay); it now starts a short trial of one node.

**Probe before hedging HTTP.** Hedging after a fixed delay would run every 1 s export twice. The client probes `/readyz`
instead, and goes to the next node only if that fails. The first draft then abandoned the first request. With one node briefly
slow and the other paused, it would have waited on the paused one for the whole timeout. Now no attempt is abandoned.

Measured on a small running cluster with a version every 50 ms, four times each:

| The client's API node is | Longest time without a version | An HTTP request sent at that moment |
|---|---|---|
| killed | 53 to 59 ms | 4 to 6 ms |
| paused | 252 to 253 ms | 405 to 408 ms |

**Exports in child processes.** A whole-grid export takes 0.4 to 1.4 s, and in a thread it would compete with
subscribers for the interpreter lock (not measured). Two low-priority children do it. They exit when their input closes, so a killed node leaves none
behind. Their output is kept in 256 kB chunks and never joined.

| Whole grid, 38,000 buses | Size | Time over TLS, three requests |
|---|---|---|
| JSON | 67 MB | 0.76 to 1.21 s |
| Arrow | 49 MB | 0.43 to 0.56 s |
| CSV | 74 MB | 1.19 to 1.21 s |
| Parquet | 3.3 MB | 0.43 to 0.46 s |
| MATPOWER | 17 MB | 1.21 to 1.44 s |
| JSON, one area | 0.24 MB | 9 to 10 ms |

## The tail was the garbage collector

| Three runs each | Updates/s | Delay p50 | Delay p99 |
|---|---|---|---|
| First version | 1,556 to 1,575 | 22 to 29 ms | 209 to 235 ms |
| No per-area objects in the client; server heap frozen | 1,800 | 17 to 18 ms | 39 to 43 ms |
| The same, with back-to-back whole-grid exports | 1,745 to 1,791 | 19 to 20 ms | 85 to 97 ms |

The first guess was the 200 ms head poll, because the stalls were 200 ms long. Timing the collector showed otherwise. Each
update kept a tuple and a `memoryview` per area until the next version, which is long enough to be promoted, so the client
process ran a full collection of 130 to 170 ms every 1.2 s. An update now holds `bytes` in a dictionary, which the collector
does not track; the copy is cheaper than the view. The server's share was one such pause in 20 s, and only in the experiment,
which had not frozen its heap as a node does.

The exports' remaining effect was not separated: the measuring process also receives and joins the 70 MB responses.

## Sending from the commit's notification

A version used to pass through three tasks and one for each part, and then woke a task for each socket, which packed every area again and wrote twice. The client acknowledged
before its consumer ran, and the node woke the sending task once more for each acknowledgement.

The workers have pushed their parts by then, so the notification's handler now encodes each area once and writes one frame to each socket. Only a socket that must wait, for the head, a
watermark or its person's CPU share, uses its task. `OperatorClient` acknowledges 60 ms later, which covers two versions at 20 a second, or at once if three are open.

`experiments/measure_delivery.py`: one node, 45 clients in two processes, 372 kB a version; two alternating pairs on a busy machine.

| | Last client, ms | Mean client, ms | CPU for each version, ms: node | Clients |
|---|---|---|---|---|
| Before | 8.0, 7.4 | 4.6, 4.2 | 10.4, 9.0 | 8.7, 7.9 |
| After | 5.8, 5.4 | 5.0, 4.6 | 5.9, 5.4 | 6.7, 6.2 |

The mean did not gain, probably because the three whole-grid clients are now served first. The roofline is the writes: 45 of 25 µs and 1.7 MB of copies, about 1.5 ms. The node takes 0.4 ms for the records
and 42 µs for each small client. In the benchmark, 30 clients share a process and decode their steps in turn, which adds about 5 ms.

Announcing a manifest before its commit would take the 0.4 ms off the path. Sending the update itself early, and a short commit message after it, would double the
messages to save 1.5 ms for whole-grid clients. Neither was built.

In six full storms, the node's last write came 12 to 20 ms after the commit, and the last client 5 ms after that; the sum was 30 to 40. The node's share is three times its CPU time, probably from waits for a core.
