# `backup --verify` crashed on a shard that the cluster no longer has

- **Found by:** an independent, model-run reading of the operator's tools.
- **How it showed:** A KeyError, if an earlier snapshot of the location had a shard that a cluster restored from a still earlier one lacks.
- **Cause:** The shards were taken from the last snapshot.
- **Fix:** Each snapshot's own shards are verified.
- **Test:** `test_the_verification_covers_a_shard_that_the_last_backup_lacks` in `tests/archive/test_backup.py`.
- **Cost:** None.
