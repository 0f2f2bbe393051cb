# A restore lost the alarms of the last 10 s

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** An alarm that was listed before the backup was in neither the restored list nor its history.
- **Cause:** The restored list starts from its periodic copy, and did not evaluate the versions since then.
- **Fix:** `gridtwin backup` stores a copy of the list before it reads the metadata. If the log refuses that for 20 s, as full disks do, it warns and
  continues.
- **Test:** `test_a_backup_starts_with_a_copy_of_the_alarm_list` in `tests/archive/test_live_blobs.py`.
- **Cost:** A backup writes one small answer to the log.
