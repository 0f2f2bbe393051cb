# A25: drained nodes with empty disks formed their shard again

**Found by** an independent, model-run test of the administrator's tools, as a lead from reading the code.

**Symptom.** A shard's three initial replicas were drained, and their data deleted. They were still in `cluster.toml`, and started with all other nodes
after the metadata store had been lost. They served an empty shard beside the real one, and the sequencer began a second history at version 1.
After `metadata restore`, the API still answered 503.

**Cause.** Three nodes that reach each other confirm epoch 0 without the store. The sequencer searched only the members that the empty store
implied, and took their empty log for an erased cluster, although the former spares had reported a version.

**Fix.** A node with an empty disk first asks the configured spares for its shard's membership. The sequencer starts a history only if no log node
that answers has a version. On the real cluster, the three nodes then started as spares, and the restore kept all versions.

**Test.** The last two tests of `tests/log/test_shard_identity.py`.

**Cost.** If a configured spare is down and the store shows no version, a log node with an empty disk starts up to 15 s later.

**Limit.** If every former spare is down for that long too, nothing distinguishes the cluster from a new one.
