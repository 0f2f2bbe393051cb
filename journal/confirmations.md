# Nothing is confirmed before the log has it

The invariant: whatever a client was shown or told is on two log disks. The metadata store only orders it.

## The problem

Three things were confirmed from one disk, or from the store alone.

- **A version whose manifest was slow to reach the log** (S24). The manifest is logged after its commit, so a version that a client had read could be 404 after
  `metadata restore`. 0.4.0 had the API node sync it to `served-manifest.json`. That disk could be full or down, and the file caused two more faults: a log node that
  was cut off from the store took the stale file for the newest version and missed a model change (N201, 4 of 4 runs), and a request during a cold start
  overwrote it with an older head (N205, 2 of 2 runs).
- **Alarm commands and stored answers** (Y202). They were logged, but a rollback of the store was recognized only by a version. While the workers were down, it went unnoticed.
- **Audit records** (Y203). A record was on one disk when its command ran, and stayed so with a single API node.

## Manifests

An API node that reads an unannounced head waits 50 ms for the sequencer's notification, as before. It then writes the manifest to the log itself, and answers 503 after 1 s.
The normal case is unchanged. Afterwards it reads the head again, because a restore may have searched the log in between, and skipped that number.
A request for an earlier version waits for nothing, since a manifest is logged before its successor commits.

A file that 0.4.0 has left is only read: `metadata restore` still takes its manifest, and the node deletes it once the log has that version.
Logging it at the start was dropped, because that needs every shard to tell whether it continues this history.

**Refuted:** logging before the commit also logs the losers, so a restore could give a number other content than clients saw.
0.4.0 had rejected the refusal because the latest version would be unreadable while the whole log is down. That is now the price, but only for a node that has not
seen the version announced; the version's parts are in the log too.

## The write count

Every alarm command and answer ends with a copy of its bucket in the log. Before that copy, the writer increments `writes/count` in the store, checks that the bucket is still there,
and tells the sequencers and API nodes. The copy carries the count. Witnesses exchange it, learn it from the log, and compare it, as they do the version.
A sequencer that finds a lower count deletes the head, so the one existing restore applies.

| Option | Why not |
|---|---|
| Confirm by the next version | Alarm commands would block while the workers are down |
| The count in the head | Each answer would fail the sequencer's next compare-and-swap, and end the term of one that runs 0.4.0 |
| A tagged series of its own | All 1,024 series are buckets, and a node or backup of 0.4.0 would take the blob for one. It would also be a second write. |
| Compare the buckets' logged positions | Up to 1,024 reads for each check |
| A restore that repairs only the buckets, while versions continue | A second recovery path, racing with the sequencer |

The count is the blob's **mark**, in the entry's earliest event time, which a blob did not use. A segment's summary has the minimum of that field, so the count survives
archiving and expiry with no new format. A log node of 0.4.0 ignores it.

A log node used to search only the last four segments of each stream for its newest version. Audit records and answers would push both the version and the count out of those
during a long stall, so it now continues back to the last manifest, for up to 512 segments.

A commit never waits for the count. The first version after a counted write reads it while its manifest is being logged, and from then on that version covers the write.

## Audit records

A record is synced locally and then logged, as a blob with another mark, before its request runs. Each API node follows each shard once a second, which replaces the push to its peers.
A query first catches up, and is refused if a shard does not answer.

The plan was to keep new records in the log alone, and to delete the copying of files. Three things refuted that. Retention would have to pin every record, and with it nearly every archived
segment of blobs. All four kinds of stream are taken. The one kind that never expires is never archived either, and at 4 KiB for each record one operator could, within the rate limit, write
gigabytes a day to it. So the files stay the long-term store, and their copying stays.

A query stops at the first full file that is too old throughout, so a node with a new disk must not append the whole history behind its newest records. Records older than 60 s get a trail of their own.

## Checks

`tests/versions/test_confirmations.py` runs the real head writer, reader, checked store and answer store. One process crashes at each step in turn; then all memory is lost, and the store returns
as each of its earlier states: over 1,000 cases. It fails without the API node's write, and without the count. A test beside it found that the sequencer read the count through the
checked store, which refused, so that it never declared the store lost. It has no workers or network, which is why it is not part of `tests/versions/simulation.py`.
On real nodes: `tests/cluster/test_unlogged_version.py`, `test_rollback.py` and `tests/archive/test_logged_audit.py`.

In a rolling upgrade from 0.4.0, with a `served-manifest.json` in place, the upgraded API node deleted the file. Its `/v1/audit` answered 503 until one log node was upgraded too. After both API disks were
erased, the 4 records that upgraded nodes had stored on upgraded log nodes came back, and the 6 earlier ones did not.

Two independent reproductions can no longer set their trigger. N201 waits for the file to appear, and holds without that wait. S2 (`--variant last-version`) expects a version to be served while every log node is paused, and now gets 503.
`test_confirmations.py` covers both.

## Deleted

`versions/manifest_file.py`, and the push of audit records between API nodes.

## Costs and limits

- A stored answer or alarm command takes three more operations of the store, and each checked read one more, in parallel. An audited request takes two more writes to the log.
- Commands and `/v1/audit` need the log. A refused command gets 503 instead of its own status while no shard accepts its record.
- **Remains:** the notification of a count is not acknowledged. If it is lost, its writer dies, and the store is rolled back and restarted within 1 s and before the next version, the leader does not ask the log.
  The same holds for writes that nodes of 0.4.0 confirm during an upgrade.
- **Remains:** with `retention_s` and one API node, audit records older than that are on its disk, in the archive once their file is full, and in backups.
- Drain requests and the store's copies of overrides are not counted. A log node keeps the former, and the log has the latter.

## Changed tests

| Test | Change and reason |
|---|---|
| `api/test_access.py`, refused override; `archive/test_audit_copies.py` | No longer wait for the deleted push. The latter's nodes share no log, so that only the copying of files can pass it. |
| `known_bugs/test_storage_limits.py`, S34 | It demanded two disks of one machine. `cluster/test_durability.py` asserts that the disk and the backup's age are named. |

## Independent check

Model-run, on real processes with 200 buses and a busy machine.

- **Three losses of an embedded store,** one of them a rollback and one repeated, each while the sequencers were cut off from the log: 479,788 readings and every served version and answer survived.
- **Rolling upgrades from 0.4.0** under load, with etcd, that release's clients, `cluster restart` and `credentials upgrade`. The first found a [wrong order](incarnations.md#independent-check).
  The second kept 823,572 readings, the override, the audit records and the bytes of every stored answer. Versions paused for 10 s about when the workers restarted, and once for 6 s, at a load average of 180.
- **A directory and a backup of 0.4.0** with five model changes opened whole. Only `/v1/model`, which is computed, changed: it has a new field.
  In both, up to 9 of one gateway's 12 voltages were unknown (`contradicted`) in newly computed past states for about 1 s after a change that removed sensors. That fails the script's check of P9;
  0.4.0 withholds at most 1 of them from the same backup. The cause, [an outage 3 s later](past-states.md#an-outage-after-the-past-time), is fixed.
- The changed tests are as strict. S34's demanded the impossible.
