# A rolled-back store was served and written

**Found by** an independent, model-run test of the core, and one of the administrator's tools.

**Symptom.** After the embedded store returned on an older image, `/v1/alarms` served an old list. An acknowledgement
got 200 and was gone after the restore, and a finished what-if became 404.

**Cause.** Only the head of the versions was compared with the newest known version.

**Fix.** Nodes and commands get a `CheckedStore`, which makes that comparison after each read, and before and after each
write. It repeats a read, or refuses a write, that a restore has overlapped. A witness without news for 1 s first asks
the sequencers and API nodes. Exempt are the head, the log nodes' records, the initial model, reads of memberships and a
node's polling of revocations, which only adds to what it knows. `metadata restore` now accepts an old head too. Merging
answer buckets at the restore was not tried: a key would already have two answers. A rollback within which no version
was published stays undetected.

**Test.** `tests/cluster/test_rollback.py`, `test_an_old_or_empty_store_is_neither_read_nor_written`, and
`tests/versions/test_checked_store.py`.

**Cost.** One more read of the head for each read of the store, and two for each write. Credentials, drains and backups
need a sequencer, an API node or every shard to be up. Latency was not measured.
