# One client must not harm the others

## Problem

An independent check of 0.2.0 found that single clients, all within the documented limits, degraded the cluster: 25,805 withdrawn
overrides made versions 2.4 s old, one gateway stored 962 MiB in 5 s, and a viewer grew the audit file by 1 MB/s and the stored
answers by 0.7 MB/s, held every connection and blocked exports. Every limit was either on the sum of all clients or on a count
of requests. `python -m benchmarks.isolation` now measures the effect from outside.

## Overrides

Withdrawn overrides are kept only as the newest record of their target, outside the work for a frame. The first version still
walked those in force in Python, which an operator can also accumulate. CPU time of one frame request, 1,000 buses:

| | None | 25,805 withdrawn | 28,487 in force |
|---|---|---|---|
| Dictionary of those in force | 0.4 ms | 0.3 ms | 49 ms |
| **Array of those in force** | 0.3 ms | 0.3 ms | 0.9 ms |

## Gateways

A share cannot be equal: the storm's busiest gateway sends about 8 MB/s on average and 42 MB/s under the front, thousands of times
the median. So there are three limits, none of which depends on the other gateways.

| Limit | Reason |
|---|---|
| 16 MiB/s with a burst of 16 s, at up to four times the rate | Above the busiest gateway. A peak averaged over 0.25 s was dropped: that gateway would exceed it after a failover of 0.4 s. |
| A quarter of the remaining free space, decaying over an hour | No rate that admits the storm protects a small disk. Beyond it, 10 readings per sensor and second still pass, so the gateway's own equipment can stay known. |
| 250 messages for each read, 1,000 batches/s | One read held 8,000 empty batches, whose answers took longer than a group commit. |

The first version counted on each node alone, which gave a gateway on three replicas three shares. Replicas now report large senders
to each other. Charging from the replicated entries would be exact, but a replica that catches up would charge hours at once.

A refusal for the disk share has the cause `unavailable`, not `overloaded`: only this replica's disk may be small.

## People

The wrong guess was that the listed faults were all. With them fixed, the benchmark's viewer still raised p99 freshness from 239 to
998 ms, by 256 whole-grid subscriptions and by JSON pages, both within their counts. These figures are single runs on a loaded machine.

| Change | Viewer's behaviour | p50, p99 in ms |
|---|---|---|
| Undisturbed | | 162, 239 |
| Counts only | All | 544, 998 |
| CPU shares on the API node | All | 315, 756 |
| The same | Sockets, exports and status | 174, 269 |
| The same | History | 172, 250 |
| The same | Readings and checksums | 264, 388 |
| Paced scans on the log nodes, one at a time for a person | All | 184, 300, beside an undisturbed run at 181, 306 |

- The shares meter each step of a coroutine by the thread's CPU clock (1 µs a reading), so new routes are covered without a cost model.
  They apply only while another person subscribes: 90 consoles on one credential are not slowed by each other.
- A scan runs in a thread of the log node, and competes with frame requests for the GIL. Moving it to the scanner process would be
  better than pacing it, and was not built.
- Refusals cost CPU too. Beyond 20 per second they are answered after 1 s, which bounds a client to one for each connection.
- Connection limits evict the oldest connection of the largest holder. A limit for each address would refuse a proxy's clients, and
  refusing the newest is the lock-out itself. aiohttp's listener hides connections until their TLS handshake ends, so we accept them.
- Audit files rotate but are never deleted, since any retention lets a flood remove evidence. The writer's bytes are limited instead.
- Past states are limited by count, not bytes, so that the limit scales with the grid as the stored versions do. The storm workload
  itself asks for one per second, so only the sustained rate can tell it from abuse.

## Result

`scenarios/isolation.toml` on an idle 32-core machine, three runs each, none with a violation:

| Beside | p99 freshness in ms | Median against undisturbed | Lowest coverage |
|---|---|---|---|
| Nothing | 248, 239, 232 | | 1 |
| The gateway | 243, 243, 239 | +2% | 0.9998 |
| The viewer | 236, 246, 241 | +1% | 1 |
| The operator | 338, 274, 306 | **+28%, a miss** | 1 |

The operator's cause is not established. Its p50 hardly moves, which suggests the initial burst of 200 writes on each API node, each
with four audit syncs on the shared disk. Runs of overrides alone and what-ifs alone on a loaded machine did not separate them.

## An operator's writes

With the shares above, the benchmark's operator still raised p99 from 248, 239 and 232 ms to 338, 274 and 306. Its requests take little CPU on
the API node, but each syncs the audit files, the log or etcd, and the rate limit allowed a burst of 200 on each node. Beyond a burst of 10,
writes now wait their turn at 12 a second. Alternating runs on a lightly loaded machine then gave 234, 227 and 212 ms undisturbed, and 223, 214 and 210
beside the operator. Which of the syncs did the harm was not separated, and the estimator had changed between the two series.

## Sessions

The cookie held the person's own credential, which cannot be revoked for one browser. A session now has a signed credential with an
ID, and ended IDs live in the person's revocation record, which nodes already follow, cache and restore. A table of open sessions
would need the metadata store for every sign-in, and would lock operators out while it has no quorum.
