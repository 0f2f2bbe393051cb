# Incarnations: nothing crosses a restore, and only a command begins a history

## The problem

A restore kept the addresses, the keys and the stream IDs, so nothing told its nodes from those of the earlier cluster. Independent tests found:

- **R51.** A log node that was added and drained after the backup started beside the restored cluster, and donated the abandoned history. A withdrawn crew report
  applied again, and 12 readings of a later sensor were served as those of another (2 of 2 runs).
- **R52.** Two members that were added after the backup kept their quorum, and acknowledged readings that the restored cluster never got. They ignored the restored
  store's lower epoch, and still acknowledged 3 s after their store was replaced.
- **A25.** Three drained nodes with erased disks started while the store was lost and the former spares were down. They formed epoch 0 again, as a complete and empty
  shard, and the sequencer began a second history at version 1. The first fix asked the spares and waited 15 s for them, which took silence for proof of a new cluster.
- **Y208** (by reading). With a shared archive, the earlier cluster's retention deleted objects that the restored one needed.

The histories of a new and of a wiped cluster differ in one fact only: a new one follows a command.

## The mechanism

`init`, `restore` and `reset` draw `incarnation_id` into `cluster.toml`, so a replaced disk inherits it. No ID is the incarnation of 0.4.0 and earlier, with unchanged keys and token.

| What could cross | Rule | Where |
|---|---|---|
| Connections | The ID is part of a node's authentication | `runtime/security.py` |
| Metadata keys | Each has the ID as its prefix, because etcd accepts any certificate of the authority | `metadata/prefixed.py` |
| Disks | A file named after the ID; a directory with another, or with data and none, is refused | `runtime/incarnation.py` |
| Gateways' readings | A log or API node stops while most nodes of its own store name another ID | `cluster/fencing.py` |
| Archive deletions | A restored cluster's segments have the ID as their prefix | `log.archive_prefix` |
| An empty shard | An empty node joins only members with data; commands format the rest | `log/formatting.py`, `cluster/bootstrap.py` |

A restore's ID ends with a checksum of the snapshot, so a host cannot be restored with a mistyped ID, the earlier cluster's, or another snapshot.
`metadata restore` refuses while a log or API node is down, unless it is named: that node may know the only current membership.

## Refuted

On paper, before the work:

- **An ID derived from the snapshot.** Two restores of one backup would share it. So `restore --host` must be given the ID.
- **Stopping on any newer ID.** A trial restore, which has production's addresses, would stop production. Only the node's own store counts.
- **Waiting for all spares.** An old export does not list those that were added later.
- **A bootstrap token in the export.** It survives the erased disk. The permit is a file in the administrator's directory, which no export or backup has.

During the work:

- **"An empty node joins any member that has data."** A node that was replaced while it was down still believes in epoch 0. If the other two were drained and erased since, it
  would vouch for both, and the three would be complete with an old history. So one member's word counts only if an intact store agrees. Two members suffice without it: a spare is added only
  after both survivors have stored the removal, so one of any two knows of it. Always requiring two would have stopped ingest after one lost disk and one crash.
- **The store names the other ID.** The embedded store refuses the connection, and a refusal can also be a mistake in a key rotation. The ID is therefore a header of `/health`.
- **Stopping for good.** Whoever holds the store's port for a second, such as a trial restore on the same machine while the store is down, would end production until someone edits
  every disk. The fence is a file that lasts until the node's own store answers.
- **An owner of the archive,** who alone deletes. A trial restore that took over and then enabled retention would delete production's objects, and one that did not take over could never
  delete. Separate keys need no protocol. The price is a second copy if the earlier location is used again; the restore reads all objects of the backup either way.
- **Bootstrapping an erased cluster again under its ID.** A former member that is no longer configured would donate to the second history. `cluster reset` draws a new ID instead.

## Checks

`tests/log/incarnation_simulation.py` adds backups, two restores, drains, erasures, starts without the store and spares that survive a restore to the simulation of a shard.
40 schedules hold. Each of four rules, when disabled, fails within them: node authentication, the directory's stamp, the fence and the rule for joining. The first version of
the schedule did not show the first rule's absence, because the fence stopped the old nodes before they sent anything; the restored store now starts up to 5 s after the log nodes.
Only the rule for joining is the product's code there; the other three are modelled, and `tests/cluster/test_incarnations.py` runs them on real processes.

By hand, on three addresses with etcd and TLS: `init`, three exports, `bootstrap`, a backup, and a restore of two hosts while the third kept running. Its log node was fenced, refused its directory
under the new configuration, and joined once restored. The first `bootstrap` failed there: it waited 30 s for the members to serve, and on the overloaded machine they took longer to load
their kernels. It now ends when the disks are formatted. In a rolling upgrade from 0.4.0, an erased log node joined two members of that release.

## Deleted

`recover_membership` with its 15 s, `fetch_logged_version`, and the comparisons of `history_id` in the witness, the head's writer and the reader.

## Costs and limits

- A cluster on several machines needs one more command. A shard that has lost all disks takes no readings until `accept-loss` runs; its gateways spool.
- Each log and API node reads the head once more each second (less often above 50 nodes), and probes the store's monitoring port once at its start and while that read fails.
- **Remains:** an earlier quorum that reaches no node of the new store, or runs 0.4.0, still acknowledges. Nothing tells it from a partition, in which ingest must continue.
  Its gateways then raise the silence alarm in the restored cluster. A lease from the store would end it, but would also stop all ingest whenever etcd has no quorum, which the promises forbid.
  So R52 is a limit in the manual, and `test_members_that_outlast_a_restore_stop_until_their_own_store_returns` asserts both halves.
- An added result shard formats itself, as the manual of 0.4.0 describes. A store that was rolled back to before the addition, with all three disks lost, would do so again.

## Changed tests

| Test | Change and reason |
|---|---|
| `known_bugs/test_former_members.py` | Replaced by the tests above. It marked a restore by a file, and used one token for both incarnations. |
| `known_bugs/test_drained_nodes.py`, and the like test in `log/test_shard_identity.py` | Merged into `log/test_incarnations.py`, with the stale member as a second case |
| `log/test_silent_loss.py`, empty disk and empty store | The empty node now has no replica at all, which is asserted instead of its refusal of a read |
| `cluster/test_erased_cluster.py` | Runs `reset_cluster` after the erasure, since a cluster no longer begins by itself |
| `archive/test_s3.py`, locked bucket | Declares its server redundant (Y201) |
| `archive/test_backup.py` | Finds a restored archive's objects one directory lower, and passes the ID to a host's restore |
| `archive/test_backup.py`, repeated restore; `cluster/test_commands.py`, node that cannot start | Their setups allow for the directories that `init` now creates |

## Independent check

A model-run check on real processes, with 200 buses, at load averages of 40 to 400.

**Held:** the reproductions C4, C7, O22, S3, S5, S21, D1, D2 and D6, and D4 and D5 [adapted](changed-tests.md#obsolete-reproduction-scripts-in-050). An erased cluster stayed `empty`, and
`bootstrap`, `metadata restore` and an unconfirmed `accept-loss` refused it. Two incarnations backed up alternately to one location; the last snapshot of each restored its own answers byte for byte,
and 404 for the other's. `restore` takes the newest whoever wrote it. A trial cannot be told from a real restore, so the manual now warns of that.

| Found | Fix |
|---|---|
| `cluster reset` kept `archive_prefix`, so the new history went to the directory that the manual says to delete | Restore and reset share `assign_incarnation_id` |
| In an administrator's directory without node data, it succeeded while the cluster ran, and replaced that directory's ID and certificates | It refuses while a log node answers |
| After it, no credential of a 0.4.0 directory was valid, and neither it nor the changelog said so | Both name `credentials confirm` |
| `cluster restart` upgraded the workers first, although the changelog says API nodes first. An API node of 0.4.0 rendered a new version's CSV without `critical` and the evidence age, and an upgraded one with them (P8). | Log, API, history and what-if nodes go first |
| A loss of only blobs is forgotten if the formatted members restart before it is accepted, once the head no longer names them. The shard was `serving`, `accept-loss` found nothing, and the lost versions answered 503. | S40: a member remembers that `accept-loss` formatted it, and reports the loss marker as lost until it has that. Storing what the head named would miss a shard that the head had ceased to name before. |

**Tests.** The changed ones of the log, the archive, backups and `metadata restore` are as strict. The deleted tests of restored revocations have successors in `access/test_restore.py`.
A25's test observes 6 polls instead of 10 s, which suffices now that no timer ends the wait.
`test_empty_disks_are_bootstrapped_once` timed out once in 6 runs, waiting for `incomplete`, while 600 versions were published. Probably a member read the head after it had ceased to name the
lost blobs; the states were not recorded. The test now stops the worker before the erasure, with the same assertions.
