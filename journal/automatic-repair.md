# Repair without a person, and changing the hosts

The manual is [docs/administrators.md](../docs/administrators.md#spares-and-automatic-repair). The rules are in `runtime/spares.py`, `log/reconfiguration.py` and `metadata/etcd_reconfiguration.py`.

## The problem

The log could replace a replica, but in 0.4.0 that rarely happened. `init` created no spare below 29 hosts, a spare could not join in a surviving site, and nothing replaced an etcd member.
A shard with two members stops serving reads at the next restart of either, so one lost machine at night was one restart away from an outage. Adding any node meant editing a file on every machine, and restarts.

## Spares

| Option, for 7 shards on 3 sites of 3 hosts | Spares | Why not, or why |
|---|---|---|
| A pool just large enough for one site | 11 | Shards claim spares independently, and a spare on a survivor's host is useless to that shard. One shard can take the only spare that another could use. |
| A pool that suffices in any order of claims | 16 | A lost host's replicas can still land in the wrong site |
| Two for each shard | 14 | The same: one host in three has no spare in its own site |
| **One for each shard and site; one in all if a fourth domain exists** | 21 | Chosen. Every loss of a host or a site has its own spare, which a test checks for each placement. |
| A spare process that serves several shards | 9 | A log node is one replica throughout the code, and one core |

The counts are calculated. A spare is meant for one shard, but another shard takes it if it has none as well placed. A cluster of up to three hosts gets none, since none could help.

**Two members in one site** is a real trade. With two members left, every acknowledgement is in both sites; with a third beside one of them, an acknowledgement can be in one site only, and that site's loss would take it.
In return the shard survives a restart. A restart is far more frequent than the loss of a second site, so the repair goes ahead, an alert says so, and the member moves back by itself. Requiring two sites for
each acknowledgement would remove the risk, and also the gain whenever the single member restarts.

The first design had a second, longer timeout before a spare may join in a surviving site. The move back made it needless: a hasty choice is corrected within a minute of a better spare's start.

Spares were asked in turn, with a timeout of 1 s each. After a site's loss, all well placed ones are silent, so they are now asked together.

## etcd

An etcd spare is a node that runs no server. Clients list its address, are refused at once, and ask the next.

- **Who acts.** Only the node beside etcd's leader. Spares that add themselves would race, since etcd has no compare-and-swap on its member list. Every step is etcd's own membership change, so it needs a quorum,
  and a cut-off site can change nothing. Every member counts the others' absence, and only while it is in a quorum itself, so neither an election nor an outage of the whole cluster resets or fakes the timer.
- **Remove, then add.** etcd's guide to runtime reconfiguration prescribes that order for a failed member.
- **No learner.** A learner keeps a new member out of the quorum until it has caught up, which matters when an addition raises the quorum. From two members to three it stays at two, so a spare that never starts costs nothing, and is
  replaced in its turn. A learner answers no linearizable read, so it would also be one more state for every client. The price is in a planned move: the store has two members for the 40 to 50 ms between the two steps, and until the successor has started.
  Adding a learner first would close that window.
- **A leader that must leave** transfers its leadership, and its successor removes it.
- **A removed member** that returns asks a quorum, sets its disk aside, and is a spare.
- **A second store.** Two spares that had become members could be a quorum beside a store that three wiped initial members begin. So a store begins only if at most one spare is silent, and none is a member.
- **An idle spare knows no revisions,** and refuses the question whether a disk is old. Its answer of 0 would have passed any disk.

## The list of nodes

It travels in the signed registry, which every node already polls, passes on, and keeps on its disk, and which survives the loss of the metadata store. A key in the store would have needed all of that again, and any host could have forged it.
`nodes_revision` orders it against `cluster.toml`. At the same revision the file holds, so the edits by hand that 0.4.0 documents keep working.

A rolling restart after each change would have needed no code in the roles. But it takes a minute or more for each host, and disconnects every client. Most code looked nodes up when it used them; about a dozen places had cached a list.

An added worker has no home areas until it first runs. Otherwise its share would fall to one neighbour for as long as the machine takes to install. Names of added nodes end with the revision, because the store's record of a drained log node must never meet a new node of that name.

## Results

`python -m experiments.host_loss` runs nine machines as network namespaces, each from its own export, with TLS, default timeouts, 2 shards and 23 to 31 nodes on 4 shared cores. A lost machine sends no packet.
20 or 66 gateways send about 3,000 or 9,000 readings a second, while clients subscribe, and ask for past states and what-ifs. Afterwards every acknowledged reading, and sampled versions and answers, are read back.
No run in the table had a violation; each checked 0.3 to 1.8 million readings. Versions come every 200 ms.

| Schedule | Three serving members everywhere after | Longest gap between complete versions |
|---|---|---|
| One of nine hosts is destroyed, with an etcd member | 66 s | 0.46 s |
| One of three sites is destroyed (two runs) | 69 and 68 s | 0.63 and 0.49 s |
| then a survivor loses power for 15 s (seven times, with the first row) | 5 to 8 s after its start | 0.42 to 0.62 s, but **20 s** once |
| then the site returns empty, and the members move back | 62 and 37 s | **21** and 1.11 s |
| A site is cut off and keeps running; it changed nothing | 71 s | 0.30 s |
| then it is reconnected, and the members move back | 36 s | 1.42 s |
| `add-host`, four times | | 0.37 to 0.64 s, but **25 s** once |
| `remove-host` of two running hosts and a destroyed one | 8, 11 and 76 s for the command | 0.31 to 0.42 s |
| then a power loss of all, whose first hosts still have their first export | healthy after 39 s | |

An idle log spare takes 0.005 cores and 152 MiB, and an etcd spare 0.006 cores and 80 MiB.

**The 20 s** were the only API node that the site had left. Shards and etcd had been repaired, and the roles without data had not. From four hosts on, `init` now creates three API nodes and three sequencers.

**The 21 and 25 s** were etcd answering nobody while other work competed for the same four cores. My first guess was the moved member, and the second the shared disk; a first try with 16 busy processes showed nothing.
With more it returned, and an idle spare's CPU rose from 0.008 to 0.04 cores or more. A slow etcd makes the relay of polls slow, so every node read the store itself, with hedges and new TLS handshakes, which kept it slow. Spares add to those nodes.
A node now reads past a slow relay at most every 10 s, and otherwise asks a second relay.

| Busy processes on the four cores, for 15 s and their start | 16 | 48 | 96 |
|---|---|---|---|
| Longest gap before | 4.5 s (0.39 s in an earlier run) | 16.0 s | 29.7 s |
| Longest gap after | 1.2 s | 1.7 s | 5.7 s |

That is one run each on a shared machine. The same overload kept a new cluster's etcd from answering for four minutes, twice. Nodes that wait for their first model or an empty disk's shard still read the store themselves, and that was not measured again.

**With both changes,** a site was repaired in 68 s, and the host of a replica in 67 s, while `backup --interval-s 40` wrote four snapshots. No loss or restart left a gap over 0.83 s, but the site's return left 2.9 s.
**Their read-back is incomplete.** It reads all 66 gateways at once, and 13 and 7 of those were still refused after 30 s, because 16 scans were waiting. The others lacked nothing. Two earlier runs of that size had needed 10 and 24 s for all.
The shared disk took up to 1.3 s for a sync meanwhile; the next section has the cause.

## Independent check

A model-run check followed the guide on the nine machines, with `replace_after_s = 20`. Other tests ran on the same four cores, and a sync took up to 3.9 s.

**The scans have not regressed.** One shard, 66 gateways and 45 s of readings, with both commits running at the same time, once:

| | b71dd33 | 7a6a61a0 |
|---|---|---|
| CPU of the log nodes' threads for one gateway, 20 in turn | 58 ms | 42 ms |
| All 66 at once | 8.2 s | 6.1 s |

A scan reads its whole shard for the period, and a node gives all scans 0.15 cores. For 300 s of readings, 33 gateways on a shard then need about 20 s of its three replicas by calculation, before hedged copies.
The trial started all 66 with one timeout of 30 s. It now reads four at a time: none of 66 was refused, but 1.1 million readings took 102 s, probably because one replica of one shard then serves them at any time.

| Schedule | Result |
|---|---|
| `fail_relay`: the relaying etcd node is paused, then killed | A revocation, a drain and a model change took effect both times. Paused, the longest gap was 0.38 s. |
| `return_hosts`: four hosts are killed or paused around the timeout, and return with their disks; each time a survivor then loses power | One replica and one etcd member were replaced, the latter as its host was starting. With the first row, none of 679,520 readings was lost. |
| `readd_host`: a host is removed while it is off, returns with its old export, and is added again | It was refused; its new spare later replaced a member |
| `restore_metadata`, after etcd was repaired | The first `metadata restore` failed (second fault below), and its repetition worked. With the third row, none of 744,009 readings was lost. |

Three faults were found and fixed:

- **An etcd node ended with an empty error** at its restart for a revocation. By its timing, the server exited just as the stop timeout fired, and `kill` raised `ProcessLookupError`; the test reproduces that.
- **The members restarted by the clock alone,** so the next one stopped while that node was down, and versions stopped for over 10 s. Their countdown now runs only while the peers are a quorum, with 20 s of extra wait at most.
- **The store could not be restored after `remove-host` of an etcd host.** An emptied etcd node had only its export's list, and waited for the removed member for ever. It now asks the log and API nodes for the registry.

Gaps of up to 20 s remained whenever hosts started, or the disk stalled. Log nodes and etcd were slow together, which points to the shared cores and disk.
Only `readd_host` was repeated, with the fixes, 66 gateways and little other work on the cores: its longest gap fell from 15.3 to 0.70 s, and nothing was lost.

## What remains

- Repeat `fail_relay` and `return_hosts` on a quiet machine, for their gaps.
- A removed host that returns is not told why it is refused, and keeps opening connections. By reading, a worker, sequencer, history or what-if node with an empty disk needs a new export once its own lists fewer than two present etcd members.
- Moving members back left gaps of 1.1 to 2.9 s. With six loopback hosts in three sites, 120 buses and TLS, two sites in turn were killed and returned empty. No gap exceeded 0.54 s from then on, and none of 0.5 s
  fell on a change of members. So the steps have no such pause of their own; the returning site's processes starting on the same four cores are the likelier cause. A run at full size would tell.
- **Nothing was run at full size.** A spare is a member within seconds, but copies its shard's history at the pace of the disk budget. An added worker's first attempt builds the structures of areas that moved, unless idle time has sufficed.
- A survivor that restarts in the 60 s before the repair stops its shard's reads until the lost member returns or a person gives it up ([Q4](bugs/Q4-absent-replica-stopped-everything.md)).
- The other roles have standbys, but no spares. After a loss, the history or what-if role can be left with one node.
- A repair uses up its spare. Only a returning or an added host supplies another.
- `cluster status` and `cluster targets` read the directory's file, so in a host's old export they lack added nodes.

## A worker's share is missing when areas move

A full-size run of `faults.toml` with TLS had no version with full coverage for 17 s after a worker was killed, and one lacked 12% of its values, a worker's share. Its logs were not kept. With 12,000 buses, four workers and
four saturated cores, the first version after a takeover lacked all areas that had moved, and so did that after the killed worker's return. Frames had arrived. The workers had waited the fixed 150 ms for the areas'
checkpoints: a TLS handshake, the part, and then its keyframe. Now the connections are kept open, the two reads overlap, and the wait is three times that for the frames, as one shard's is for the others'.

| One run each | Versions that lacked a moved share | Longest gap |
|---|---|---|
| Before | 2 | 3.7 s, partly from a shard without frames |
| After | 0 | 1.8 s, with attempts of 0.4 s or more |

That explains one version with 12% missing, **not 17 s.** Neither run, nor one with 5,000 buses (0.64 s), had a lasting loss. The worker now logs `checkpoints_late`; the next full-size run should keep its record.

| Later full-size runs, with TLS and seed 9301 | Result |
|---|---|
| `fb7b8df`, host wait 100 s | Coverage stayed under 99% from 36 s to the end, for 75 s, with up to 29% missing |
| The same node faults in a run of 55 s, which has other grid events; host wait 10 s | The longest gap was 710 ms |
| Replays of 32 to 44 s, also with eight workers and random handovers | At most 0.12% missing, so the grid events are not the cause by themselves |

The simulation then showed a worker that never regains frames once all its shards have failed, while frames take over 0.55 s. That would lose a worker's share for good, and the worker
that takes over has 25% of the areas. It is fixed, but no log ties it to these runs. `benchmarks/live_path/unknown_values.py` reads a record; the nodes' logs are its `node-*.log`.

After that fix, three runs with TLS had longest gaps of 765 ms (`6cc7e63`, seed 9301, host wait 31 s), 33 s (`e70ebad`, 9401, 138 s, with p50 at 4 s and 26% missing) and 925 ms (`f56e2fb`, 9407, 31 s).
Both runs with a gap of over 30 s had a host wait of 100 s or more. That fits gateways that were [later than the lag's limit](very-late-gateways.md), which was extended before the third run. No log confirms it.

## A slow etcd at the start

With 27 nodes, eight busy processes on four cores and etcd at niceness 5, the first version came 77 s after the start and about 30 s after etcd's, with gaps of up to 4 s; nothing stalled for good. The members held 780 descriptors:
every client had opened about its eight connections to each. A longer hedge delay after a slow operation should prevent that. It was written but not kept, because at a lower priority the trial only starved etcd's start, and showed nothing.

## A second user of scheduled backups

`backup --interval-s 2` ran for 80 s beside [a move of areas](shard-map.md), from before the cluster's start. It retried by itself through the start and the loss of two replicas, ended with status 0 on SIGTERM, survived a second schedule on its location,
and kept 93 MiB and three descriptors. One fault: when its directory vanished, as with a mount that is not in `fstab`, it began a new backup on the disk below and reported success. It now refuses that.
