# An independent check of damaged disks and model changes

The author of this check wrote none of the fixes in [damaged-disks.md](damaged-disks.md), [damaged-metadata.md](damaged-metadata.md),
[client-isolation.md](client-isolation.md) and [model-changes.md](model-changes.md).

`python -m experiments.overlapping_faults SCHEDULE [SEED]` runs 120 buses with 12 real `GatewayClient`s (about 2,100 readings/s), a
subscriber, a poller without a token, and history and what-if queries. It records every acknowledged reading, every version shown and
every answer, and reads them back. `replace_after_s` is 8 and `compact_after_s` 20. Each figure is from one run on a busy machine.

## What broke

| Schedule | Violation | Cause |
|---|---|---|
| `restore_old_etcd_images` | P6, P8: the version went from 77 to 36, and numbers got other content, with the cluster's status saying that it publishes | The only witness of an old etcd image had been down since before the image was taken. This is the log's lost second copy, in the other store. |
| `restore_with_new_log_disk` | P1: `/v1/readings` answered 200 without 22 readings of an added sensor | With no head, nodes on new disks start with the first model, and the API selects sensors by its own model |
| `restore_old_machine_image`, after the first fix | P1, P13: 17 and 21 readings of an added sensor were rejected as invalid | Running log nodes followed the old head back to the earlier model, under open connections |
| `upgrade_and_change_model` | P8: all 13 answers that 0.2.0 had given had other bytes | An answer is stored as a state and rendered anew. JSON had gained an empty list, MATPOWER two comments, and Arrow and Parquet longer dictionaries. The compatibility test allowed added fields. |
| Reading `rollout/` | A line that moves a gateway to another area ended the suppressions and crew reports on it, and nobody was told | New keys. The manual said so; the command did not. |

## A metadata store that goes back in time

| Option | Verdict |
|---|---|
| An etcd member waits for both witnesses | A power loss with one member gone for good never recovers. It does nothing for the embedded store, or for images of all three machines. |
| A member compares its record with the log before it votes | Heals without an administrator once the third member returns, but the record is 1 s old, and it covers only etcd |
| The sequencer asks for the log's highest tag before each term | That reads every blob segment's index and needs every shard, in a failover that must take under 1 s |
| **A witness in each sequencer and API node** | Chosen. It asks the log once, at the start, and then learns from heartbeats and versions. |

The witness only raises a suspicion; the exact search of the log decides. Otherwise a standby that outlives an erasure of the cluster
would delete a good head. The old head is deleted instead of marked, which leaves the one state, a lost store, that every reader and
`metadata restore` already handle. The price is that this double fault needs an administrator. The third etcd member then returns
with a history that the others have left, logs nothing, and is healthy again after 62 s.

Two limits remain. A rollback by exactly the one version whose manifest is not yet in the log cannot be seen after a total power loss.
And if the shard with the newest manifests starts over 5 s after another, the witness is informed without it; waiting for every
shard would let one lost shard stop all versions.

My wrong guess was that nodes may follow an old head, since keys never change their meaning. They do not, but a connection that was
welcomed with the later table stays open. A node now never returns to an earlier activation.

Omitting `settings` from JSON when there are none is less convenient than an empty list. Storing rendered bytes would cost five
formats for each answer, and cannot help answers that are already stored. Parquet also names pyarrow's version, so its bytes hold only
while that is pinned.

Carrying overrides to a moved gateway's new shard would be better than refusing. It needs them in that shard before the first frame
with the new model, when its log nodes do not accept the new keys yet, and was not built.

## What held

| Schedule | Result |
|---|---|
| `lose_second_copy`: an old image, truncation, deleted open segments | Every read refused while the holder was away; versions about 1 s after its start; nothing lost |
| `flip_bits`: 6 stream IDs, the head's version in each etcd member in turn, both copies of the model | Healed without an administrator |
| `drain_replicas`, with a gateway offline through both drains and two model changes, then a lost metadata store | Nothing lost |
| `revive_drained_images`, `damage_at_random` (3 seeds), `damage_etcd` (7 deleted or truncated files) | Nothing lost; healed |
| `fill_etcd_quota`: the real 2 GiB | Versions resumed after 10.7 s |
| `move_sensors`, `power_off_after_absence`, `restore_after_model_changes`, `change_model_during_crashes` (16 changes) | Nothing lost. Two commands failed, with every replica down, and left the old model. |
| `withdraw_overrides`: 25,805 | Median version age 0.25 s before, 0.24 s after, 0.23 s after a restart |
| `misuse_gateways` | A flood stored 334 MiB in the first 5 s, then 16 MiB/s. A clock an hour slow: all 880 readings flagged, no observed value. |
| `misuse_api` | 95 kB of audit records from 5 s of refusals, the earlier record still listed; 401 after sign-out; an export took 0.02 s beside 5,000 idle connections and 22 stalled downloads |
| `@rack1` and `@Rack1` | One failure domain |

Not repeated: a flood on a small disk, the growth of stored answers under a viewer's queries, and an upgrade with kernels that are
not compiled. The upgrade schedules run 0.2.0's nodes on a configuration and a model that this release has written.

## etcd 3.7

Debian 12 has 3.4.23 and conda-forge 3.4.16, so nothing ran on a later version. The 3.7 upgrade guide and change log remove the
`experimental-` flags and the v2 store. Our only such flag has its new name from 3.6 on. `--snapshot-count` was to be removed in 3.7, and
was kept (etcd pull request 21162). The other flags are in 3.5's help, and I found no removal of them. The gateway's source, since its move to
grpc-gateway 2, sets `UseProtoNames` and omits default values, as our client expects; that copy of the source named no release.
