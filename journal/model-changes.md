# Changing the model of a running cluster

## The problem

In 0.2.0 a stored reading was (gateway row, position in the gateway), and a version's values were rows. Appending one
out-of-service line to ACTIVSg2000, importing over `model/` and restarting showed a line with 1,359 MW as de-energized and
`observed` for 28 s, returned a stored -1,123.62 MW as 7.10, and made every earlier version unreadable.

## What a stored reading names

| Option | For | Against |
|---|---|---|
| A global sensor key in each reading | Simplest to explain | 4 bytes instead of 2, a new packed format, a migration, and a random lookup per reading in every kernel |
| Each batch names its point list | Lists can be anything | A gateway with a spool and live data needs two lists at once, and one that sends no hash is ambiguous. An old model cannot read a batch of a later list, which a past state needs. |
| Removed sensors stay as rows of the model | No translation | Every table, the estimator and every export must skip them for ever |
| **Gateway key and append-only wire index** | Data of 0.1.0 and 0.2.0 already has this form (key = row). A gateway never has to know about a change. | A gateway's 65,536 indices include removed sensors |

Only the last was built. The kernels that apply readings compute `gateway_start[gateway] + wire_index` without a bounds check, in
eight places. Instead of a lookup in each, one translation runs before them. It walks the batch headers and returns the entry
itself if keys equal rows; rewrites headers if gateways have shifted; and decodes only the batches of gateways with removed sensors.

The trap is a reader whose model is older than the data: a lagging replica, or a past state under an old model. A new wire index would land
in the next gateway's sensors. Checking every index means decoding every packed batch, and a guarantee that readers are always current
would be a second protocol. So the gateway port writes the number of added indices into spare flag bits, which compaction preserves.

A sensor whose element or kind changes gets a new index. Keeping the index would make correcting a wrong `element_id` seamless for
gateways that never refresh their table. But IDs such as `p-7f` are generated from row numbers, and after an inserted row the same ID
means another line: the old gateway's readings would then be trusted for it. Silence is the safe error.

## Areas are permanent

Cuts, shards, subscriptions, the `area` column of compacted files and worker placement are all by area number. Keeping the area count
and the merge tree makes a change invisible to all of them. The price is that areas are never rebalanced. A gateway that must move gets a
new key with a copy of its wire indices, so that a key has one area and one shard for ever.

## Activation

A separate key in the metadata store would need a second atomic step, and `metadata restore` would lose it. The activation is a field of
the manifest instead, and its record in the log lists all earlier ones. Preparation is a lease by RPC and leaves nothing to clean up. The gateway port
uses only a committed model, since the keys of an abandoned one are assigned again; a new sensor therefore has no reading in the first versions.

The first test of a change that added a gateway failed in the workers, whose lateness meter kept per-gateway arrays. It also showed the failure
path working: three generations failed, the old model kept publishing, and the command reported it.

## Cost at full size

The first run of `scenarios/model_changes.toml` (38,000 buses, 20 million readings/s, everything on one 32-core machine) had no false value
over its limit, and missed everything else: changes took up to 39 s, the longest gap was 2,367 ms, freshness p99 was 3.1 s, and history nodes
reached 3.5 GiB and stopped answering. The guess that preparation is brief and can use any spare core was wrong, because the storm leaves none, and
because some of the cost was not brief:

| Cause | Change |
|---|---|
| Each scanner kept summaries and a breaker index per model, so every change re-read ten minutes of log, and queries on older models had no summaries | Both now hold keys and are translated when read |
| A history node built and warmed an estimator for every model (2.4 core-seconds, 800 MiB) and kept three | Two at most, built on first use, and evicted before the next is built |
| All twelve log nodes rebuilt a table at once | The replicas of a shard take turns |
| Every worker prepared all 300 areas | Its own and its neighbours' |
| The command partitioned the input first (1.3 s), hashed all 6,000 sensor tables twice (2.0 s) and sorted sensor IDs for the difference (1.4 s) | It reads the input only, hashes changed tables, and compares by key |

Estimator areas have reference cycles, and nodes freeze their heap when ready, so the first model's estimator could never be freed. Workers and
history nodes now freeze before they build it, and a release is followed by a collection.

The second run, with those changes together (they were not measured one by one), had no violation and a longest gap of 922 ms, the machine
failure included. But a change took up to 34 s, so only four fell within the traffic. With the traffic over, the same changes took 9 to 13 s.

| Cause | Change |
|---|---|
| Each replica read 16 s of the storm again, about 500 MB | The new table starts as a copy of the active one, and only the last second is read. A sensor that returns still needs the whole lookback. |
| The model moved in 37 sequential pieces, each synced when written | Four at a time, and no sync: the hash detects a damaged copy |
| Matching 1.4 million identities through Arrow, with the collector running | Sorted 64-bit hashes, verified: the successor takes 2.4 s instead of 3.8 |

In the third run a change took at most 21 s, and nine fell within 160 s. It published 2.7 versions/s, and its longest gap was 3,374 ms, when the
killed nodes restarted. A control run with the same failure and no change published 5.6 versions/s with a longest gap of 831 ms, so the failure alone does not
explain the gap: back-to-back preparation and the restart compete for the same cores. Two history estimators now took 2.3 GiB, so a node keeps one. The checker's read-back of the probe gateway, a scan of the whole run's log,
exceeded its 60 s; it now has the timeout of the other read-back. Neither of these two changes has been run at full size.

### What delays a version

The guess was that preparation holds the GIL or the event loop. A run with the full grid, 3 million readings/s and a sampler in every node refuted it: no
preparation step appeared in a stall of a serving log or API node over 0.1 s, and the collection after a release takes a worker 0.05 s. The long stalls were
searches inside attempts, and the activation itself. In one process, for all 300 areas:

| Attempt | Core-seconds | Rounds |
|---|---|---|
| Steady | 0.30 | 1 |
| Flat start | 0.84 | 2 |
| The first with the next model, after adopting the last state | 1.14 | 3 |
| The same, with the matrix structures built during preparation (0.15 s) and the flows adopted too | 0.76 | 2 |

Adoption was worse than a flat start. It copied only voltages, and `repair_start` took angles that disagree with zero flows for a resynchronization.
Areas that move after a failure, or back to a restarted worker, gain the same.

The fourth run, with that, still missed: 2.3 versions/s, gaps over 1 s in 12 of the 160 seconds, and 3,717 ms when the killed nodes restarted. It had no
violation, a longest false value of 0.75 s and no node over 1.55 GiB. The host was short of CPU (workers waited for 2.1 cores while using 2.9, log nodes for
6.0 while using 10.5), and the solve's p99 was 720 ms. Only three of those gaps began at an activation, one together with the failure. In the longest, six processes started together, a
worker that had not failed missed its deadline about 2 s later, and the remaining six took over its areas. Why that worker was late is not known. Untried: starting a
node at low priority until it is ready, which an unprivileged process cannot undo.

History queries fail in this scenario for a reason of their own. Their times are spread over all earlier models, so most need a new estimator: estimates took 1.1
to 5.5 s, and frames 0.8 to 8 s. The control run with the same failure and no changes had a freshness p99 of 1,060 ms, against 3.0 s here.

### The second round

The guess was that preparation needed far less CPU. It takes about 20 core-seconds for the whole cluster, and most of the 24 s was waiting.

| Cause | Change |
|---|---|
| A worker prepared three workers' areas, 10 ms for each attempt | Its own first, in a tenth of the elapsed time; the neighbours' after the activation |
| Each log node built the layout of all shards | Its own shard's |
| During a preparation every node read the head ten times a second, and etcd took 1.3 cores | The command tells the nodes of the activation |
| `malloc_trim` after a release blocked a worker for 100 ms. The workers did that in turn, which gave an attempt of 920 ms. | Areas are freed in slices, and their large arrays are mapped where glibc allows; the trim then takes 30 to 55 ms |
| The unsynced copy was written back at once, which delayed small syncs by 15 to 41 ms | Each 4 MiB is synced: 2 to 16 ms |
| A failure during an activation was followed by the activation again: a gap of 1,534 ms | The first version after a failure keeps the old model |
| The successor hashed and sorted all 1.4 million identities | Only those that changed their position |

Not built: keeping the `Area` objects that a change leaves equal. They hold row numbers of the whole grid in a dozen helpers, and building one takes 4 ms.

| Run | Changes in the traffic | Longest change, s | Longest gap, ms |
|---|---|---|---|
| One 32-core machine, with the first and last rows only (`3c5f29d`) | 6 | 34 | 6,330 |
| Nine machines, also the synced copy (`4fbc061`), two failures | 9 | 22 | 1,569 |
| Nine machines, everything (`241790b`), two failures | 10 | | 17,619 |
| The same, ten minutes of estimator commits later, one failure | 10 | 23 | 732 |

On the one machine the hypervisor withheld 3 to 7 cores, attempts took 260 ms before the first change, the simulator was 3 s late, and the disk once stalled for 3 s.
In the third run the versions came on time, but routine searches crowded out the others, and most versions missed the coverage target.

The probe gateway showed a bug under load: a batch that was stored but not acknowledged before its gateway moved was sent again to the new shard, and then returned twice.
Queries now drop such copies, and recompute a checksum's interval if two keys have readings in it.

## Memory with many models

With 100 stored models, memory after a restart is 1% higher and the restart takes the same 4.2 s. Without a restart it was 24% higher, and 9% after 25
models in an earlier run. Two causes are fixed: a loop variable kept a log node's first table, and each render process cached two models. After six changes a log
node still has 105 MiB more than at its start (it was 150), although it maps no earlier model. Repeating a log node's
preparation in one process adds about 70 MiB with the first change and nothing with five more, with one heap arena too. So it is no leak; the likely cause is
the tables between keys and rows, which the first model does not need. The 100-model run was not repeated then.

After the second round, five changes took the ten nodes from 3,325 to 3,905 MiB, 17% more: about 380 MiB in the workers, 170 in the log nodes and 45 in the API
nodes. The workers' share is a fragmented heap, and pages that `calloc` now has to touch because it reuses them. On an 8-core machine, 99 changes added 25% (3,371 to 4,222 MiB), and 1% remained
after a restart. The limit of 10% is still missed without one.

## Mistakes that a user would make

Inserting a MATPOWER row and keeping the old sensor CSV was accepted at first, and put 3,206 sensors of ACTIVSg2000 on other lines; the difference read
`element_id 1 -> 1`. It is now refused when a renumbered branch has lost all sensors while one of them still names the old number. The same edit moved 1,967
buses on the map, because the layout is computed from the topology; computed positions are now kept.
