# `log compact` skipped restored readings

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** It reported success, and none of 101,870 restored readings was in a Parquet file.
- **Cause:** A file checksum marks a raw segment as not compactable, and a restore kept the backup's.
- **Fix:** A restore drops the checksum of a raw segment of readings after it has verified the file. A cluster that release 0.3.0 has restored keeps
  its raw segments.
- **Test:** `test_restored_raw_readings_can_be_compacted` in `tests/archive/test_backup.py`.
- **Cost:** None.
