# Independent fault check on separate machines

The fault scenarios run on one machine, where a killed process keeps its page cache and no disk is ever lost. So they
cannot show P1, and their schedules were written together with the code. This check was designed independently of
both.

## What is promised, and what checked it

| Promise | Check |
|---|---|
| P1 Durable, P2 Counted once, P3 Refused, not dropped | Each gateway's count and checksum for each second, read back after the last fault (`bench`) |
| P4 Labelled, P5 Never invented, P9 Revisable, P11 Areas agree | Every version that a whole-grid client received (`bench`) |
| P6 Monotonic, P7 Stale is shown | Subscribers and pollers (`bench`); a second set of pollers with their own checks (`audit.py`) |
| P6: one version has one content, forever | `audit.py` hashes sampled versions, and reads them again from each API node during and after the faults. It always includes the last version before a gap. |
| P8 Reproducible, P10 One snapshot | History queries and what-ifs during the faults, repeated afterwards (`bench`) |
| P12 Isolated | For 0.2.0, a run without faults: freshness before and during each load (`bench`), and version age (`audit.py`) |
| One wrong clock is harmless | `audit.py` compares `/v1/time` with its own clock |
| A spare replaces a lost log node; an empty log node or etcd member rejoins; two replicas resume after a power loss on all | `gridtwin cluster status` after the run |
| A full disk yields no acknowledgement; a corrupt block is never served, and is repaired | For 0.2.0: the checks above, with a filled file system and with `corrupt.py` |
| One fault pauses versions for at most 1 s | Version gaps, matched with the fault schedule |

Both scripts are in `experiments/independent_check/`. Never injected on separate machines: EIO and old disk images.

## Method for 0.1.0

14 one-core virtual machines ran one shard with a spare, three workers, three etcd members, and two each of the
sequencer, API, history and what-if nodes, with TLS. Three further machines, which got no faults, ran 200 gateways
(2,000 buses, 83,000 readings/s, 20% impaired), six subscribers, a what-if every 5 s and a history query every 2 s.
The network is tunnelled on the machines' own cores. The log machines were 57 to 99% busy, and saturated with one
replica down.

Faults were drawn at random, about one every 3 to 4 s, without waiting for recovery, so they overlap. A power loss drops
the writes that were not synced. The run ends with a fixed sequence: power loss on all machines; a log, an etcd and a
worker machine destroyed; power loss on all remaining machines; replacement of the log and etcd machines.

## Results for 0.1.0

Run 2 has the fix described below, and other seeds. In run 1 the power loss on all machines hit two groups 0.6 s apart.

| | Run 1, 560 s | Run 2, 375 s |
|---|---|---|
| Faults: 96 random and 5 fixed | 101 | 101 |
| Kill; pause; power loss on one machine | 23; 11; 10 | 24; 13; 15 |
| Partition, both ways; one way | 14; 17 | 5; 10 |
| Disk limited to 20 operations/s; clock wrong by an hour | 15; 6 | 15; 14 |
| Power loss on all machines; machines destroyed | 2; 3 | 2; 3 |
| Distinct readings read back; acknowledged ones lost or changed | 45.2 million; 0 | 30.6 million; 0 |
| Versions inspected; what-ifs; history queries | 7,993; 112; 280 | 5,302; 75; 188 |
| `audit.py`: polls; versions hashed; reads after the run | 8,882; 1,315; 541 | 6,418; 926; 810 |
| Violations of P1 to P11 | 1 (P8: history unreadable) | 0 |
| `error_ratio`; `coverage`; `wrong_breaker_max_s` | 1.05; 1; 4.4 | 1.11; 1; 3.4 |
| Largest error of the cluster's clock | 57 ms | 68 ms |
| Freshness p50; p99, with the outages | 328 ms; 7.4 s | 306 ms; 4.9 s |
| The lost log machine | The spare replaced it and copied 1.1 GB | Its empty replacement caught up |
| The lost etcd machine | Rejoined once the quorum was back | Rejoined |

Version gaps, the longest of both runs. The first figure is the time without any version, and the second the time
without one that meets the coverage target. Gaps under 500 ms were not recorded.

| Fault | Any version, ms | With coverage, ms |
|---|---|---|
| Kill | 696 | 699 |
| Pause | 715 | 715 |
| Power loss on one machine | 709 | 709 |
| Partition, both ways | under 500 | 982 |
| Partition, one way | 952 | **1,705** (a log node, once) |
| Slow disk | 506 | 506 |
| Wrong clock | under 500 | **1,675** (a log node, once) |
| Machine destroyed | 698 | 698 |
| The spare copies the shard from two saturated replicas | 528 | **2,173** |
| Two etcd members at once | 2,174 | 2,174 |
| Two replicas at once | 2,620 | 5,135 |
| Power loss on all machines, with 1 to 3 s until the restart | 6,661 | about 10,500 |

The three bold figures miss the 1,000 ms target for one fault; [failover](failover.md) has the later diagnosis. Versions continued in each case, but
did not meet the coverage target. Saturated log machines are the likely cause, since the other faults of the same kinds
on log nodes left no such gap; during the clock fault, the command that set the clock itself took 2.1 s. That is not
proven: the node logs are not synced, and the later power losses removed those lines.

Run 2 does not by itself confirm the fix below, because its spare was on another machine and stayed idle. The evidence
is the reproduction. Log nodes also logged uvloop's "Fatal error on SSL protocol", on connections that were already
closed; no check was affected.

## The violation: hedged requests kept etcd without a quorum for 107 s

After run 1's last fault, etcd had two members left, and one shared its core with the spare, which had become a replica.
The read-back made that core busy. etcd then answered almost nothing for 107 s, so no version was published and history
was unreadable. Each member accepted about 70 connections per second, and one counted 23 leader changes.

The client sent a copy of each request every 75 ms, up to 24, and cancelled the remaining ones at the first answer or
after 2 s. Cancelling an HTTP/1.1 request closes its connection, so every copy cost a mutual TLS handshake. Once etcd was
slow, the handshakes kept it slow. Tests on one machine missed it because etcd could use any idle core.

`experiments/etcd_failover/overload.py` reproduces it: two members share a core with six busy processes, 18 clients read
four times per second, and one member is paused for 2 s. The figures cover the next 15 s, on a busy shared machine.

| Client | Runs that recovered | Reads | New connections | Longest gap |
|---|---|---|---|---|
| Cancels abandoned copies | 0 of 3 | 0 | 1,843 to 1,936 | 15 s |
| Lets them finish; at most 8 in flight to a member | 2 of 3 | 0 to 848 | 0 to 540 | 1.0 to 15 s |
| Also opens one connection at a time to a member (chosen) | 5 of 5 | 629 to 754 | 26 to 88 | 1.0 to 2.8 s |

The second row looked like a fix with two busy processes, where no variant collapsed. With six, 288 concurrent handshakes
all timed out together. A retry budget was considered and not built: a slow disk would spend it, and the next failover
would then wait. Failover takes as long as before: 434 to 750 ms with the leader killed, and 410 to 627 ms with it paused.

The trigger was a second bug. Placement kept etcd away from log hosts, but placed spares last and without that rule. It
now applies in both directions.

## The check of 0.2.0

The workload was the same. 20 one-core machines ran the nodes above, a result shard, and a second spare; each history node
shared a machine with a what-if node. Four further machines ran the clients. Processors differ by up to a factor of two.

The 520 s had 49 random faults; then power loss on all machines, four machines destroyed (a replica of each shard, an etcd
member and a worker) and power loss on the rest; then, once the spares had caught up, 52 random faults; and last corruption
and power loss on all. A full disk is a file that takes all free space for 3 s. Corruption overwrites three random blocks of
every segment file, always on the same replica of each shard, because two bad disks are outside the fault model.

| Fault | Count | Fault | Count |
|---|---|---|---|
| Power loss on one machine; on all | 20; 3 | Disk limited to 20 operations/s | 14 |
| Kill; pause | 7; 8 | Disk full | 15 |
| Partition, both ways; one way | 3; 15 | Corruption | 9 |
| Machine destroyed | 4 | Clock wrong by an hour | 12 |

Run 4 repeats run 3, with the same seeds, after the fix described below.

| | Run 3 | Run 4 |
|---|---|---|
| Distinct readings read back; acknowledged ones lost or changed | 42.0 million; 0 | 42.0 million; 0 |
| Versions inspected; what-ifs; history queries | 9,432; 104; 260 | 9,460; 104; 260 |
| `audit.py`: polls; versions hashed; reads after the run | 8,529; 1,259; 927 | 8,584; 1,233; 824 |
| Violations of P1 to P11 | **160** (P7: 16 areas in 10 versions) | 0 |
| Segments repaired | 156 | 121 |
| `error_ratio`; `coverage`; `wrong_breaker_max_s` | 1.05; 1; 4.1 | 1.12; 1; 4.2 |
| Freshness p50; p99, with the outages | 223 ms; 5.3 s | 223 ms; 5.3 s |
| `what_if_p95_s`; `history_p95_s` | 0.33; **14.2** | 0.39; **10.9** |
| Largest error of the cluster's clock | 26 ms | 15 ms |

In both runs the spares replaced the lost replicas, and the etcd member rejoined from an empty disk. A corrupt block is
repaired when it is read or scrubbed, so the runs do not show that every one was. The slow history queries were not
diagnosed. These are all gaps over 1 s in versions that meet the coverage target:

| Fault | Run 3, ms | Run 4, ms |
|---|---|---|
| Power loss on one replica of the readings; the other three of that kind before the machines were destroyed left no such gap | **2,070** | **1,966** |
| The corrupted replica is killed, 5 s after a peer | 4,885 | 4,179 |
| A full disk on a replica, within 4 s of a worker's power loss and of corruption on the result shard | under 500 | 1,263 |
| Power loss on all machines, with 1 s until the restart | 3,196 to 8,258 | 8,057 to 8,340 |

The first row misses the target for one fault, at the same point of both runs; its cause is unknown. In the second, the
replica found corrupt records on starting, and it is no witness until both peers have confirmed its entries.

### The violation: current versions shown as stale

In run 3 the first versions after a power loss on all machines were shown as stale. An API node calls an area stale until its
shard has answered a watermark poll. It repeated a failed poll after 250 ms, while workers ask for frames again after 10 ms, so
versions could arrive first. The error is in the safe direction, but the checker's rule was kept: a failed poll is now repeated
after 20 ms. That makes the race unlikely, not impossible. The evidence is three such power losses without a violation.

### P12

One run of 110 s without faults, on the same machines. The query loads start together at 40 s, and the replay at 75 s.

| Load | p99 freshness with it, ms | In the rest of the run, ms |
|---|---|---|
| 0.5 what-ifs and one history query per second, and four clients that stop reading | 294 | 280 |
| Replay at 0.98 million readings/s, twelve times the live rate | 264 | 294 |
| 30 what-ifs at once | **388** | 277 |

The burst violates the checker's rule of at most 25% more. It lasted 2 s, and no step took over 392 ms. The cause was not
found; the first history queries and the stalled clients' subscriptions fall in the same seconds. The run misses the 250 ms
target without any of these loads, so it shows their effect, and not that the target holds.

The rule has a weakness: if the part without the load is itself disturbed, every load passes. A rehearsal on a busy machine
had a baseline of 1e9 ms, and still counted P12 as checked. Read the baseline before trusting the verdict.

### One full disk silenced a third of the gateways

A rehearsal on one machine, with a small file system for each node, found this. A replica with a full disk refuses batches
with a delay of 5 s. `GatewayClient` switched to a healthy replica at once, and then waited out the delay there. The
`full_disk` action of the scenarios had missed it: it fails the writes but leaves the free space, and a failed write asks
for 0.1 s. The delay is now kept with the connection of the node that gave it. The gap in coverage fell from 5,211 ms to
under 500 ms, in one rehearsal each.

The first rehearsal also had one P5 violation: an inferred injection over 10 sigmas from the truth, 0.6 s into that silence
and 0.4 s after a breaker in its area had closed. The estimator has since been changed to withhold inferred powers near a
silent gateway once a step shows nearby. That silence was not repeated, and the sampled versions of runs 3 and 4 had no such value.

### The upgrade

A cluster that 0.1.0 had created was upgraded in place with `gridtwin cluster restart`, under load from that release's
clients. All 555,174 analog readings were read back, and a version and a history answer from before were unchanged. With two
workers no pause reached 1 s. With six, nothing was published for 12.5 s, because workers of the two releases cannot share an
attempt; the changelog now says how to restart them together. Adding a result shard as first documented made the restart wait
silently for nodes that nothing had started. It now names them, and the guide has the missing step.

## The check of 0.3.0

Past states had become revisions of published versions, so this check aims at P5, P8, P9, P11 and P13. `record_revisions.py` runs 20
nodes on six cores of one machine for 90 s: ACTIVSg2000 in 30 areas, with pandapower's matrices as the truth, through `GatewayClient`.
`check_revisions.py` shares no check with `gridtwin bench`, and exempts nothing. `audit.py` checks P6 and P7.

Each run has 26 episodes: trips and load steps whose readings are prompt, spooled through an outage, or 9 s late while their gateway
stays connected; and false openings that a late report corrects. It has 16 kills, pauses and restarts of single nodes, version gaps of 7 and 3 s, and
two model changes. Its 121 past states lie in the episodes, in the gaps and around the changes. Then all nodes are killed, and every past state,
what-if and reading is read again.

| Seed, commit | Readings; versions | Longest false value; wrong breaker | Findings |
|---|---|---|---|
| 9000, `fe3a140` | 1.0 million; 1,350 | **1.9 s**; 2.5 s | 1, 3 |
| 9001, `a1e1fbc` | 4.0 million; 1,363 | 0.5 s; 1.5 s | One past value was obsolete by 5.0 Mvar |
| 9002, `d6c26fc` | 1.1 million; 1,195 | 0.2 s; 2.5 s | None |
| 9003, `d6c26fc` | 3.5 million; 1,198 | 0.7 s; 2.5 s | 4 |

No run violated P1, P2, P4, P6, P7, P8, P10, P11 or P13. P11 is not checked in states with estimated settings, 3% of the first run's. No single fault
paused versions for over 0.71 s. The load is far below the storm's, and P12, power loss and partitions were not tested.

1. **P9, fixed.** A past state kept its base's observed value, 70 sigmas from its own late reading; see [past states](past-states.md). The value is now
   right, but its sigma covers the versions that lacked the reading: 12 MW for a step of 40 MW.
2. **P9, fixed afterwards.** The same step stayed lost beyond the budget of a past state. [The values around it are now unknown](past-states.md#contradictions-beyond-the-budget).
3. **P5, open.** With one sensor for each quantity, and all meters within two branches of a trip late, a live injection was 43 ± 3.6 MW for a true -5.6.
   The project's checker does not exempt it. The same seed was not repeated on the final commit.
4. **P5, open.** A past state 2.4 s into the 7 s gap has three false values, the largest 11 MW off at 6.6 sigma. The versions before it had that
   bus as unknown. The cause was not found.

Two findings were the check's own errors: rounding of the published voltages alone puts a tie of 0.001 pu off by 0.18 MVA, and `GatewayClient` repeats the
position that it knows, which rightly supersedes an older late report.

## The check of 0.5.0

`experiments/promise_check/` has its own power flow, gateways, fault schedule and checker. It uses only `GatewayClient`, `OperatorClient`, HTTP and
the commands, and its checks follow the requirements and the user docs.

A run has 19 nodes with TLS on four hosts, which are addresses of one machine's loopback device, and grows to five hosts and two shards. ACTIVSg500 or case300 has 38 or 22
gateways, 15% unmetered buses and about 3,200 or 2,300 readings/s. Loads drift, and a trip, a closing or a load step comes every second. Meanwhile:

- **Nodes** of every role are killed, paused, cut off in one or both directions, wiped, or restarted on an old copy of their disk: singly, in pairs and by host, without waiting
  for recovery. Odd seeds lose a replica and an etcd member for 80 s. At the end all nodes are killed, and one replica of each shard returns empty.
- **Gateways** are killed and paused, fall silent by region or all together, and are 2 to 4 s late by region or all together. The seed selects what is late: whole flushes, only
  analog readings, or the uplink. They also resend old readings, and send conflicting and invalid ones.
- **People** file true and false crew reports, change the model and undo that, revoke a credential, add a host and a shard, and move three areas.

| Promise | How it was checked |
|---|---|
| P1 | Every acknowledged reading is read back after the last kill and wipe, and compared bit for bit. Power loss is not tested: a killed process keeps its page cache. |
| P2 | No reading is stored twice, and no analog one that was not sent. Exactly the conflicts are flagged, and a past state at a conflict does not show it as observed. |
| P3 | Every sent reading is stored, except those of the 1.5 s before a gateway's crash. An invalid one rejects no batch. Memory is not checked. |
| P4 | Every decoded value and polled JSON value has a number exactly if it is not unknown. Responses name their version and time. File exports are not checked. |
| P5 | False values, positions and energization, in every version and past state, and on a screen sampled every 0.25 s. Each observed value needs a reading of the last 5 s. In about 30 states of a run, no inferred value may vary on the null space of the fresh readings. Only the branch of a false crew report is exempt, until readings can refute it. |
| P6 | Two subscribers, and a poller without a token on each API node: no answer is lower than what any client had seen. Each area of a version has the same bytes for both subscribers, and after the restart. |
| P7 | The screen and the pollers against the as-of time and the newest acknowledged reading. Wrong clocks are not injected. |
| P8 | Every past state is repeated after the restart. A version read as a past state equals what the subscriber saw. Upgrades are not tested. |
| P9 | Past states as known at the end, 1.5 s after operations and within gateway faults, show their own time. |
| P10 | `base_state_sha256` is recomputed from the subscriber's version, every unknown breaker is listed as assumed, and a repetition is equal. Results are not compared with the truth. |
| P11 | Bus balances, unless a shunt is estimated, and tie flows against the voltages, unless any parameter is (about 12% of the states). |
| P12, speed and resource targets | Not checked: the cores were shared and overloaded. |
| P13 | The printed version is the first with the new model. P1, P6 and P8 hold across four changes. |
| Crew reports | Each acknowledged one is listed and audited, and neither listed nor applied after its withdrawal or expiry. |
| Breaker events | Each is a real operation within its bounds. In the last pass there were exactly two for each operation. |
| Access | Requests without a credential, beyond the role, or with a revoked credential are refused, also by wiped and added API nodes. Gateways' and hosts' credentials are not tested. |
| Spares, repair, growth | Every command ends, and `cluster status` is healthy at the end. |
| Alarms, console, backups, archive, two centres, field devices, substations, N-1, switching orders, imports, faulty sensors | Not checked. |

`plant.py` changes a record in 25 ways, such as a lost reading, a frozen breaker, a filled-in silent region or a torn version. The checker reported all 34 expected findings.

### The last pass

Commit `b635e9d0`, with seeds that had not been run before. Two runs shared seven busy cores, which prolongs every restart.

| Seed; what is late | 1002; flushes | 1003; analog readings | 1004; uplink | 1005; flushes, case300 |
|---|---|---|---|---|
| Duration, s; faults of nodes and gateway processes | 180; 26 | 180; 29 | 160; 20 | 160; 21 |
| Silences and delays of gateways; of all of them | 6; 3 | 7; 3 | 5; 2 | 6; 3 |
| Acknowledged readings; lost or changed | 574,385; 0 | 572,826; 0 | 528,050; 0 | 366,528; 0 |
| Unacknowledged readings lost in gateway crashes | 0 | 0 | 273 | 162 |
| Resent readings; conflicts; invalid readings | 4,969; 46; 337 | 4,933; 74; 0 | 4,312; 44; 0 | 3,471; 34; 196 |
| Versions; polls; breaker operations | 1,004; 1,486; 103 | 1,009; 1,542; 99 | 836; 1,235; 92 | 599; 922; 54 |
| Published values, millions; false ones, each at one as-of time only | 3.9; 0 | 4.1; 4 | 3.1; 0 | 0.7; 4 |
| Versions with a position that was not true in the last 5 s | **2** | 0 | **1** | 0 |
| Past states; what-ifs, all repeated | 73; 26 | 71; 25 | 62; 23 | 63; 17 |
| Crew reports; forbidden requests | 32; 361 | 30; 381 | 27; 313 | 14; 324 |
| Longest version gap, s; requests that failed after 30 s | 2.0; 0 | 6.8; 0 | 11.2; 1 | 17.3; 2 |
| Other findings | 0 | 0 | 0 | 0 |

Each gap over 3 s began with the loss of both sequencers, both API nodes or a majority, except one of 5.9 s in seed 1003, while a replica and an etcd member were away. Seed 1005 wiped a replica while
another was away, so most of its versions knew almost nothing, as the [fault model](../docs/faults.md) says.

### Findings in 0.5.0

Six earlier runs (seeds 300 to 303, 305 and 306) had 255 faults and 2.9 million acknowledged readings, and lost none of those.

1. **E50, open.** In seed 1002 a line tripped behind a late gateway, and a flow elsewhere fell from 76 to 4 MW. That branch's closed, freshly reported breaker was
   shown as inferred open, with the flag `conflict`, in two versions (0.6 s). In seed 1004 the same happened to a flow of 5 MW in one version, 30 ms after a closing and without a late gateway.
   Both are within the 5 s limit for a wrong position, but unknown would have been right.
2. **H14, open, P5.** Seed 306 with case300: a past state 0.15 s after a step of 24 MW, as known 1 s later, had 703.6 ± 1.2 MW for a true 695.9, on two branches. Their gateways had been silent for 10 s, and had
   delivered the readings of the step. The base had those flows as unknown. The state also differs from a correct reading by 7.6 sigma, so it is not exempt. The cause was not found.
3. **Fixed.** `shards add` failed with "etcd has no quorum" after its write had been stored. Its repetition added a second shard, which cannot be removed. It now names the shard that was added, and adds none.
4. **Not pursued.** In seed 302, a gateway process that stalled for seconds at a time lost unacknowledged readings of the 4.6 s before its crash; the docs say about 1 s. In seed 301, 29 nodes on three cores
   paused versions for up to 36 s, mostly without an etcd quorum.

Neither open finding has a test: a run's timing is not repeatable, and no smaller reproduction was built.

Several first findings were the check's own errors. `GatewayClient` keeps claiming time while it drains. A false crew report rightly stays while its gateway is dead. `/v1/history/version` goes by the time at which
operators saw a version, not by its as-of time. A past state 70 ms after a closing, before any gateway had sampled it, was rightly unknown around it.
