# The shard map

The manual is in [docs/administrators.md](../docs/administrators.md#adding-shards-and-moving-areas) and [docs/log.md](../docs/log.md#the-shard-map). The map is `model/shard_map.py`, the copies are
`ingest/moved_areas.py`, and the steps are `rollout/area_move.py`.

## The problem

In 0.4.0, area a was on shard a mod the shard count, in about 30 expressions. A cluster could never get another shard, and a hot area could not leave its shard. The modulo also gives each worker an
area on every shard: 76 workers and 40 shards, for ten times the grid, need about 3,000 frame requests for each version, and as many cuts in the head.

## How an area moves

A model change could already move a gateway to another area. The plan was to reuse that for all gateways of an area. Only the last row was built; the others were rejected by reading and calculation.

| Option | For | Against |
|---|---|---|
| New keys for the area's gateways, as for one that changes its area | Forwarding, override copies and merged queries exist | It breaks before it makes: the sensors are unknown until the old shard has forwarded them. That goes through pages of 10,000 readings, from each replica; a third of the storm is 33 million. Every later model keeps 470,000 retired points, and every `sensor_key` changes. |
| Copy the area's whole history, and forget the old shard | One shard for each area, and a shard could be removed | Stored versions name their readings by cuts of the old shard's streams, which a copy does not have. It also rewrites terabytes. |
| The old shard ships its log to the new one, asynchronously | No acknowledgement waits for two shards | A version from the new shard can lack acknowledged readings, and each replica needs a durable position |
| **Keep the keys; write to both shards for a while; divide the history by event time** | The first frame of the new shard has all that the last of the old one had. No query needs to merge. | Two model changes for each move. Acknowledgements wait for two commits meanwhile. |

It reuses the rest: the model's storage, preparation and activation, and the commit's path for batches that need a copy. The active model is the whole state of a move, so the command keeps none, and repeating it resumes it.

The map lists placements: an area, a shard, and the event time B from which that shard is complete. Two invariants carry everything else:

1. The new shard has every acknowledged batch and override that a frame from B on can need.
2. The old shard has every acknowledged batch that begins before the activation of the second model, which is after B.

So raw readings and checksums split at B exactly, and any past frame has one shard. The activation's time cannot be in the model, whose hash precedes it; B can.

| Danger | Rule |
|---|---|
| A replica of the old shard has not heard of the move, and acknowledges without a copy | Every member confirms the model, after it has saved it and finished its earlier appends. A spare reads the newest model before it serves. This is why a move waits for a replica that is down. |
| A node with an old model copies to a shard that the area has left again | A copy names its sender's model. A receiver with another one routes it onward. |
| A reading was in a version from the old shard, and the new shard lacks it | The copy comes before the local append |
| A replica of the target lacks the backfill, and with it a suppression | The backfill is in the live stream, and the switch waits for an as-of time 1 s after its end |
| A query with the first model asks the old shard, while the new one has stopped copying | During a move, the old shard reads the head before it answers. Afterwards it refuses the older map. |
| A version after the move has no cut of the area on its old shard | It uses that of the shard's lowest area. The first version after a move needs cuts that contain all of its base's, or fails. So a shard keeps at least one area. |

## Mistakes on the way

- **The first version closed the gateways' connections** at the switch, 100 a second, and answered with Redirect. A gateway behind a proxy to its old shard would have been redirected for ever. On four
  saturated cores, 200 of 400 gateways reconnecting with TLS gave a gap of 2.2 s, a freshness of up to 4.2 s and an acknowledgement p99 of 1,136 ms. With invitations (Membership and Move), which connect first,
  it was 0.67 s, 1.4 s and 331 ms. That is one run each, and the second had fewer history queries.
- **Breaker events were merged across all of an area's shards,** by the code for moved gateways. That returns every run of every breaker, which suits a few gateways but not a third of the grid for ever. Each shard now answers for its
  own time, and only a breaker whose previous report precedes the backfill is merged.
- **Workers get only their own parts of the base version.** The rule for the first cuts needs all, so a model change sends the whole manifest.
- The step detector had no limits for the sensors of other areas, so every copied reading would have been a step. A table's translator now drops other areas.
- An added shard stores no results. Otherwise every search for the newest manifest or audit record would wait for a shard that is listed but has not started.

## A disk image from before a move (S41)

A member confirms a move after saving its model, but an older disk image takes that back. Without the metadata store and the API nodes, such a node confirmed its epoch with its peers and
acknowledged batches without a copy: `tests/rollout/test_old_disk_images.py` lost 20 of 20. By reading, the same could happen while the node loaded the newer model, if the store had been late for its start.

Now a started node refuses gateways, overrides and copies until it has followed the store's head, or every peer has its model or an earlier one (`rollout/model_check.py`). The peers confirmed the move too,
and the log needs the same nodes to confirm its epoch. A node that is behind keeps replicating and serving reads, and takes the model from the store or an API node.

| Rejected, by reading | Why |
|---|---|
| Always wait for the store, as a spare does | A restarted node could not ingest during an outage of the store |
| Delay the node's whole application | Reads need no current model |
| Require equal hashes only | One replica that is behind would stop its restarted peers |
| Put the model into `LogStatus` | The replication protocol would know of models, for a check that runs once |

## The first map

Calculated for areas of equal load, with a front of ten times that load over a tenth of them, as the median of 300 positions. The peak is the busiest shard's load over the mean, for a front in one range of areas, and in four.

| 3,000 areas, 40 shards, 76 workers | Frame requests | Peak, one range | Peak, four |
|---|---|---|---|
| The modulo | 3,000 | 1.03 | 1.03 |
| Groups of four shards, each with a contiguous range (built first) | 336 | 4.06 | 2.08 |
| Groups of eight | 639 | 2.93 | 1.73 |
| Blocks in turn, four for each worker | 344 | 1.22 | 1.92 |
| **Blocks in turn, eight for each worker** | 660 | 1.16 | 1.47 |

Groups were the wrong guess: they keep a front on few shards, however many workers it covers. Blocks cost the same requests. With 300 areas, 25 shards and 16 workers, the modulo needs 300 requests at peaks of 1.32 and 1.48,
and eight blocks 134 at 1.71 and 2.23; there the gain is less clear. Up to eight shards the modulo stays. Neither size was run.

## The suggested map

A greedy search moves load from the fullest shard to the emptiest. It prefers all of one worker's areas on a shard, which adds no request. From 4 to 6 shards with 12 workers and log-normal loads, it moved 35% of the load
(33% is the least), left the fullest shard 2.7% above the mean, and kept the 48 requests; the modulo would need 72. The load is readings per second. Batches cost CPU too, and are not counted.

## Results

All runs have TLS. The first had a quiet machine of 32 vCPUs. The others shared it with other work, at a load average of 35 to 105, and had four cores. `growth.toml`, at full size, has not been run.

| Run | Result |
|---|---|
| `growth_small.toml`: 2,000 buses and 200,000 readings/s; from 8 to 12 workers and from 4 to 6 shards, five kills of the command with two replicas each, and a host's removal | No violation, and a longest gap of 370 ms |
| The same reduced to 600 buses and 30,000 readings/s: 2 to 3 shards and workers, five kills of the command, each with two replicas | No violation, 4.7 million readings read back, and a longest gap of 0.85 s. The host's removal ended after the traffic. |
| With 1,500 buses, 400 gateways and 600,000 readings/s: 1 to 2 shards, no kills | No violation, 49 million readings, 0.67 s. The move took 29 s. |
| Backups every 2 s across an added shard, an interrupted move, its cancellation while the target was down, and a whole move | The newest snapshot, and one from the middle of the move, were restored with the same answers. The restored move was then finished. |

## An independent test

A cluster of 0.4.0 on four loopback hosts (etcd, no TLS, 200 buses, 6,000 readings/s) was upgraded while it ran, and grew from two to four shards, with a backup every 15 s. Half of the gateways
kept the client of 0.4.0, and all sent late readings for random earlier times. The moves included two commands at once, a cancellation while two replicas of the target were paused, a
`model apply` during an interrupted move, kills of a worker, the sequencer and a replica, and a move back.

One sensor's readings at half or more of the gateways, the checksums' counts, 312 breaker events and five suppressions matched what was sent. Ten sets of seven answers, one from 0.4.0, kept their bytes, also after a partial
compaction, and seven of them after the restore of a snapshot from the middle of a move. That move was then finished. Moves without a fault had no gap over 1 s, except one of 5.5 s in which etcd timed out while
a second cluster started on the same four cores. The faults were all around the move:

| Found | Cause | Change |
|---|---|---|
| Copying an export over a host's directory killed a worker with SIGBUS | Nodes mapped `model/`, and `cp` truncates a file before it writes | Nodes map a copy in `_models/`. The upgrade steps omit `model/`, because nodes of 0.4.0 map it. |
| A spare of 0.4.0 replaced a member, got no entries, and stayed `catching_up` | The choice of a spare ignored its format of records | A spare reports it, and a shard that packs skips an older one |
| Every backup failed from `shards add` until the new nodes ran | A backup asked every shard | It omits an added shard that has never run |
| `remove-host` dropped a member that had never run, and left its shard with two | A node without a record counted as replaced | The wait uses the membership |
| The added nodes never started | `cluster restart` leaves the supervisor of 0.4.0 running | The command, the guide and the upgrade steps say to restart it |

## What remains

- A shard cannot be removed, and a move frees no disk space.
- Every later model change makes an area's former shards store its batches for about a second, and replay from before the active model needs those shards. So does a crew report in or beside the area.
- Each move makes clients fetch the model twice, and history nodes build an estimator for each model that a query touches.
- A starting log node believes a metadata store that answers. If that is an image from before the move too, the node's model is not checked against its peers'. That was not run.
