# A24: a backup with an outdated configuration omitted a shard

**Found by** a reading of the code in an independent, model-run test of the administrator's tools. It was not run on a whole cluster.

**Symptom.** With a `cluster.toml` from before a result shard was added, a backup listed only the other shards' entries.

**Cause.** The number of shards came from that file alone.

**Fix.** The backup fails if the metadata store has a log node of a shard that the file lacks.

**Test.** `test_a_backup_refuses_a_configuration_that_lacks_a_shard`.

**Cost.** Two reads of the store.
