# A backup failed if one replica stopped answering

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** It failed after 60 s without trying the two healthy replicas.
- **Cause:** The first timeout used up the deadline for all retries.
- **Fix:** A run fails only after it has tried every replica.
- **Test:** `test_a_backup_tries_the_other_replicas_after_a_timeout` in `tests/archive/test_backup.py`.
- **Cost:** A run without any replica takes longer to fail.
