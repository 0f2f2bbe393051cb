# A508: the alert for stopped backups could not fire after a restore

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** After `metadata restore`, `gridtwin_last_backup_age_seconds` was +Inf, which the alert excludes. A backup whose `--verify` failed renewed the age.
- **Cause:** The time was only in the metadata store, and was written before the verification.
- **Fix:** Log nodes keep it in `last-backup.json`, and use that while the store has none. The backup sends it to them after the verification, and `restore` writes it.
- **Rejected:** Only copying it at the nodes' poll, which leaves a minute in which the first backup is forgotten. Writing it back to the store: a lost store must stay empty until its restore.
- **Remains:** `cluster status` reads the store, and says "none is recorded" until the next backup.
- **Test:** `test_a_log_node_knows_the_age_of_the_backup_without_the_metadata_store` in `tests/archive/test_histories.py`.
- **Cost:** One small file write on each log node for each backup.
