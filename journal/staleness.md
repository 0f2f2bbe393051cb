# Deciding that a version is the latest, and that it is current

## Problem

A client must never see a lower version, even `curl` on another node. It must show a version as stale once it is 5 s behind
the readings or unconfirmed for 5 s, although any one clock may be wrong and any node may hang with messages in its buffers.
These rules were chosen by counterexample and not by measurement. Each schedule is a test in `tests/api/` or `tests/console/`.

## Latest

| Rule | What breaks it |
|---|---|
| Serve the newest version that the node has heard of | A lagging node answers K after another answered K + 1 |
| The client sends its highest version | `curl` sends nothing |
| Concurrent requests share the head read in flight | Node 1's read of K is delayed. A client sees K + 1 on node 2, then joins that read. |
| Share only a read that is issued after the request arrived (chosen) | Costs up to two reads of latency, and keeps one in flight per node under any load |

A subscription reads the head once, when it starts, and only moves forward from there.

## Current

| Rule | What breaks it |
|---|---|
| The server sends a `stale` flag | A hung server sends nothing |
| The client compares the as-of time with its wall clock | The client's clock is wrong |
| Stale 5 s after the last message | A paused node wakes and flushes old messages; a cut-off node keeps repeating an old head |
| Age against the newest acknowledged reading only | Gateways fall silent and publishing stops: the head stays current forever |
| Age against the cluster clock only | A gateway may be up to 1 s ahead, and the readings are what the promise names |
| Evidence and version each expire after 5 s | A gateway falls silent, its breaker opens, and publishing stops 4.9 s later: the old position shows for 10 s |

Chosen: when a client's request arrives, the node notes the present, as the later of the median clock and every shard's
watermark. Each update names that request and the version's age at that moment. The client adds the time since it sent the
request. Delay anywhere can then only make a version look older. The same sum is added to each breaker's evidence age.

No heartbeat is needed, because a message without a new version could not make the picture any younger.

Two things were not obvious:

- `performance.now()` stops while a laptop sleeps, as does `CLOCK_MONOTONIC`. The Python client uses `CLOCK_BOOTTIME`. The
  console treats a forward step of the wall clock as elapsed time. A constant error has no effect, and a real step shows
  the banner until the next version.
- The console raises its banner at 4.5 s, since a timer that is due at 5 s paints after 5 s.

## Retried overrides

Failover sends a request to a second node while the first copy may sit in a paused node's buffer. If the server stamped the
time, that copy would run on waking and restore a crew report that the operator has since withdrawn. The client therefore
fetches the cluster time and sends it as `created_at`. All copies are then one override, and a later withdrawal wins in any
order of arrival.
