# Standby connections, and one writer for each shard

## Problem

In the storm the log nodes took 8.3 of 17 cores, and most of that followed entries and batches, not readings. Gateways chose a
replica at random, so a shard wrote 150 entries a second, each with ten events on three nodes. With TLS, one paused replica made its gateways
4 s late, because they all shook hands at once.

Figures are from `experiments/log_shard`: one shard with 1,500 gateways and 5M readings/s, on 5 cores of a virtual machine with a load average of
40 to 90. Equal runs differ by 10%, and by far more in their tails. A full storm still has [8 cores of log nodes](#bursts): little of the saving has shown there.

## Roofline

Thousandths of a core for one shard without TLS and without the table, from `perf`, py-spy and the slope between 5 and 20 ms commits:

| Work | Now | Limit | The limit consists of |
|---|---|---|---|
| 15,000 batches/s: read, acknowledge | 230 | 135 | `send` 6.5 µs, `recv` 1.7 and `epoll` 0.8, as measured in the kernel |
| Validate and pack | 115 | 65 | The kernels with warm caches |
| 50 entries/s | 120 | 55 | Three synced writes and six messages |
| Heartbeats, timers | about 100 | 30 | |
| Sum | about 565 | 285 | |

The table, frames and step detection take the other half of a shard's 1.15 cores. A Python call costs about 3 µs here, ten times its warm cost: a node
wakes with cold caches. So the cost of a message follows the code that it touches, and no single line of the profile has over 3%.

## Mechanism

- **A standby connection** opens 1 to 3 s after the first, or later if that handshake was slow. The first connection still goes to a random
  replica, which spreads a reconnection storm's handshakes. The standby goes to the writer, so that a move needs no handshake.
- **Nodes steer, and gateways obey if they can.** Replicas exchange their loads four times a second, and each computes the same division (`ingest/balancing.py`). A gateway
  follows a Move once the other node has answered a clock request, at a moment without batches in flight. A gateway of 0.4.0 gets none.
- **The writer is a fixed member,** not the one with most gateways, so that workers and replay avoid it without being told.
- **Replay** connects to the other two. Their rate follows the writer's commits, the commits of versions (the result shard's and etcd's syncs), and their own load.
- **An idle node sleeps** until a socket is ready, and an attempt can ask for commits every 4 ms (`expedite_commits`).

## Gains

| Change | Effect by itself |
|---|---|
| One writer, and idle nodes that sleep | 1.15 to 1.25 cores in five runs on free cores. With gateways of 0.4.0, which stay spread, the same nodes took 1.33; the earlier commit took 1.34 to 1.42 in four runs on contended cores. Context switches fell from 3,800 to 1,700 a second. |
| Standby connections | With TLS and a paused writer, 99% of 750 gateways were at most 405 ms late. Before, a shard of 1,500 stayed over 10 s late on these cores. |
| Replay on two replicas, with a minimum of 450,000 readings/s each | 24M readings in a run against 12M for 0.4.0, one run each. That was with a looser limit on the delay than [today's](#replay). |
| Shortcuts for the usual batch in `GatewayClient`, and no ticks while it is idle | The gateways' processes: 1.68 to 1.41 cores |
| The simulator's kernels without reference counts, and with a prefetch | 62 to 48 ns for each reading, with identical bytes. That is no gain of the product. |
| Fewer calls and copies for each RPC message and batch | Within the noise |
| Commits every 5 ms instead of 20, without frames | Acknowledgement p50 / p99 of 9 / 29 ms instead of 22 / 38, for 0.35 more cores. Not the default: attempts expedite the commits that they wait for. |

Acknowledgement p99 did not fall: it is 43 to 60 ms on free cores, with frames. The oldest batch waits 20 ms for its round, and one node now reads, packs and answers
three times as many. A follower that is building frames delays its sync.

A whole cluster of 500 gateways (`writer_faults.toml`), with the 99th percentile of the gateways' slowest acknowledgement, in ms:

| Fault of the writer | Plain | TLS |
|---|---|---|
| Paused | 311 | 364 |
| Cut off | 324 | 317 |
| Cut off inbound | 373 | 409 |
| Killed and restarted | 169 | 145, 200; **7,625** in a run in which the host withheld 2.9 cores |

No run had a violation. The longest gap between versions was 490 ms, and 4 s in that disturbed run.

## Bursts

In the full storm all three replicas of every shard had gateways. A trace of the load reports in `quarter_storm.toml`, on 7 busy cores, showed three causes:

| Cause | Change |
|---|---|
| One interval with a mean round over 30 ms counted as a fault, and as a load of 1. Such bursts recur, so the writer refused gateways from second 2 to second 36. | The median of nine intervals must exceed 40 ms. A stall is 300 ms instead of 200, because gateways leave only after 350. |
| While the writer refused, it equalized its load with any replica that had a gateway. Seven gateways there made 800 follow. | The division is the same whether the writer accepts or not, as long as it has gateways |
| A follower's port load overstated what would move: 0.19 for 450 gateways, which cost the writer 0.11. The last 194 never returned. | Its fixed part is deducted, and the limit is 0.82 instead of 0.78 |

`storm.toml`, seed 9303, on 32 cores, in the order of the runs. The shares are of each writer's load reports, including those while the gateways connect:

| Code | All gateways at the writer, % | Writer accepts, % | Writer's median load | Log cores | Acknowledgement p50 / p99, ms | Freshness p50 / p99, ms | Sync p50, ms |
|---|---|---|---|---|---|---|---|
| Before, **disturbed**: the host withheld 1.7 cores | 0 to 5 | 3 to 16 | 0.60 to 0.66 | 9.43 | 61 / 321 | 645 / 1,332 | 4.7 |
| After | 81 to 82 | 100 | 0.73 to 0.75 | 8.08 | 32 / 93 | 243 / 384 | 1.6 |
| Before | 53 to 75 | 64 to 94 | 0.69 to 0.75 | 8.46 | 33 / 138 | 261 / 425 | 4.5 |
| After | 81 to 82 | 100 | 0.72 to 0.75 | 7.90 | 33 / 105 | 246 / 455 | 3.0 |

**Spreading explained only 0.5 of the 3 cores above the target.** The profile that showed three equal replicas was of a disturbed run. A gathered writer's event loop alone takes 0.74 of a core
in the full storm, and a shard 2.0 with its share of the result shard; why that exceeds a single shard's 1.5 is not known. One undisturbed run of the old code, with a slower disk, cannot show a change in freshness.
A step's last flush still takes 20 to 25 ms to the frame's node. The remaining 18% of the reports were not examined; their equality in all shards and runs suggests the start.

On cores from which the host withheld 2.75 of 7, the new rules still spread the gateways, because every replica is then starved and gateways time out.

## Replay

`eighth_storm.toml` with a backlog from second 22, one run each. A p99 of 22 s of it is nearly a maximum.

| Allowed addition to a live commit; to a version's, ms | Readings/s | p99 freshness with / without replay, ms | Cores withheld by the host |
|---|---|---|---|
| 6 to 10; 10 to 20 | 3.0M | 312 / 223 | 0.6 |
| 3 to 5; 5 to 10 (chosen) | 1.8M | 212 / 202 | 0.2 |
| The same | 0.45M | 1,414 / 183 | 3.3 |

Release 0.4.0 replayed about 1.2M readings/s in `replay.toml`, which has twice the live traffic, so the two rates are not comparable. Beside equal traffic of 2.5M readings/s, in two alternating runs each,
0.4.0 replayed 32 and 26M readings on 1.43 cores, and this release 25 and 36M on 1.20.

## The highest rate of one shard

| Offered, readings/s | Writers | Cores | Acknowledgement p99, ms |
|---|---|---|---|
| 5M | 1 | 1.15 | 42 |
| 10M | 1, at a load of 0.77 | 1.55 | 63 |
| 15M | 2 | 1.84 | 79, after some refusals in the warm-up |
| 24M | 3 | 1.50 | Overloaded, at 11M. The gateways and the host left the nodes too little CPU, so this is not the shard's limit. |

## What failed

| Attempt | Result |
|---|---|
| A Move starts a handshake at once | 128 of them in 0.25 s stalled a busy machine for 200 ms. Every gateway then switched and shook hands, and the shard was 48 s late. Handshakes that can wait now follow the standby's schedule, one in 30 ms for each process, and only while acknowledgements are prompt. |
| A standby after ten times the first handshake's duration | After a mass connection that took a minute. Twice is enough. |
| Fill the writer up to a load of 0.7 | With TLS it cannot take all 1,500 gateways. It was then nearly saturated, and the shard still had three writers. A replica now gives up all of its gateways or none. |
| Count the wait for a core as load | A full storm on a busy machine saved nothing, probably because no writer ever looked idle enough |
| Ignore that wait below 50 ms a round | Beside a test suite on the same cores, gateways gathered, starved the writer and scattered again, with a p99 of 240 to 300 ms against 90 to 340. The limit became 30 ms, and the time for which a writer must be healthy doubles. |
| Judge that wait by each interval of 0.25 s | [The gateways stayed spread](#bursts) |

## TLS

A handshake takes 4.2 ms on the server and 4.9 on the client, nearly all for P-384, which this host's OpenSSL configuration prefers. X25519 is
eight times faster, but a stock configuration has it or a post-quantum hybrid first already. Pinning it would thus gain only where an administrator has chosen otherwise,
so it was not done. Resumption would still exchange a key.

A record costs 4.2 µs to read and 2.4 to write through `ssl` in a loop over 1,500 sessions, and about 20 µs together in a node. AES-GCM of
`cryptography` takes 1.2 and 0.7. A record layer of our own might save 0.8 cores in the storm, but needs the traffic secrets from a key log, and was not built.
With TLS a shard took 1.8 to 1.9 cores here, before and after, and needs two or three writers.

## Overload

With three nodes on a third of a core, 26,000 batches were refused for lack of a clock proof (J61), although they had arrived promptly and waited in the node's own
sockets. A late batch is now judged by the kernel's time of the newest arrival on its socket, which bounds its own, and a late clock request is answered with that time.
The kernel's timestamps can be too early after a pause of the machine, so the deduction never reaches back past a gap of 0.5 s in the node's own running.

| Million readings acknowledged each second | 0.4.0 | Before | Now |
|---|---|---|---|
| A third of a core, with frames | 0.89 | 0.35 | 0.54, with 500 such refusals |
| A quarter of a core, without frames | 1.02, 0.80 | | 0.56, 0.85 |
| One core, 600 gateways, 14M offered | 6.6 | 6.2 | |

Those runs lasted 10 s. In runs of 20 s on a third of a core, the difference was 7%, and [cheaper batches](log-costs.md#cores) have reversed it:

| Million readings acknowledged each second | 0.4.0 | Before | Now | Now, with gateways of 0.4.0 |
|---|---|---|---|---|
| With frames | 0.73 | 0.68 | 0.80 | 0.53, 0.58 |
| Without frames | 0.88, 0.80 | | 1.20, 1.21 | |

Gateways of 0.4.0 keep sending batches that need a proof, and about 5,000 of those were really late and refused. That is the price of not storing them at a wrong time.

A slow node makes gateways open their third connection and one for replay, and with TLS those handshakes kept a starved shard down for 30 s. A node now accepts two
connections after a round of over 100 ms, a third connection waits for its process's turn, and a begun handshake is not cancelled. Their effect was not measured.

## What remains

- A writer's event loop is the limit of one stream: 0.55 of a core in the storm, and about 0.9 with TLS. A tenth is its standby table, in steps of 3 ms.
- Reading and acknowledging in compiled code gained 5% in a prototype without TLS, and 3% with it.
- The bytes written are unchanged, at 13.5 for each reading.
- A follower has few votes on the cluster clock. Three wrong gateways that agree can make it refuse them; they then use another replica.
