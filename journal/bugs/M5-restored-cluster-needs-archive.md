# After `restore --archive`, a restart needed the archive

- **Found by:** an independent, model-run test of the administrator's commands.
- **How it showed:** Log nodes that restarted in an outage of the archive gave no values until it returned.
- **Cause:** The restore archived every segment, also those with overrides.
- **Fix:** It keeps local what the archiver keeps: the last 75 s of readings, and each segment with an override for 7 days. A later reading of the code found
  that the first start also needs the last version's checkpoints, so the blobs of the backup's last 75 s stay local too.
- **Test:** `test_a_restore_archives_all_but_what_a_restart_reads` and `test_a_restore_keeps_the_blobs_of_the_last_version_local` in `tests/archive/test_backup.py`.
- **Cost:** Those segments use the log nodes' disks.
