# `backup --verify` passed on damaged objects

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** It passed with a damaged file of an earlier snapshot, and with one damaged copy of a snapshot.
- **Cause:** It read only the newest state's files, and only one copy of each snapshot.
- **Fix:** It reads both copies of every snapshot, and of every file that any of them names.
- **Found on the way:** A run that was interrupted between a snapshot's two copies left only one. The next run now writes the other.
- **Test:** `test_verification_reads_every_copy_of_every_snapshot` in `tests/archive/test_backup.py`.
- **Cost:** More reads; not measured.
