# A restored shard had one member

- **Found by:** an independent, model-run test of the operator's tools.
- **How it showed:** After two drained log nodes had been removed from `cluster.toml`, a restored cluster never published a version. With one removed, it had two replicas.
- **Cause:** A restore fills the initial replicas, and since the fix of [M9](M9-drained-node-blocked-restart.md) a file can have only one.
- **Fix:** A backup records the members. The restore makes them initial replicas until the shard has as many as it had, and takes other spares if it would have under two.
- **Test:** `test_a_restored_shard_has_three_replicas_after_drained_nodes_were_removed` in `tests/archive/test_restore_targets.py`.
- **Cost:** None.
