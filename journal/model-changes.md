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

