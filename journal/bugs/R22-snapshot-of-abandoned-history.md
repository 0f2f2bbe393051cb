# R22: a metadata snapshot disabled the alarms of a restored cluster

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** After a restore from a backup, `metadata restore --snapshot` with a later snapshot made `/v1/alarms` answer 503 for good.

**Cause.** A snapshot's bucket won if it had more entries, although they named blobs of the abandoned history.

**Fix.** A snapshot's buckets are used only if the log has an entry for every blob that they name. Its revocations always apply.

**Rejected.** A history ID in the snapshot, which released snapshots lack; and ignoring all buckets, which loses the answers of 0.2.0.

**Test.** `test_a_snapshot_supplies_answers_only_if_the_log_has_their_blobs`.

**Cost.** One request to each shard.
