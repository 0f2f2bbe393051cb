# A restore forgot that the S3 server has one disk

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** `restore --archive` with another prefix dropped `archive_is_redundant = false`. After the server's disk was lost, 11,450 readings
  were gone.
- **Cause:** The setting was reset for a new location, and its default is true for S3, while the endpoint stayed.
- **Fix:** False is kept, so the restore needs `--archive-mirror` or `--archive-is-redundant`.
- **Test:** `test_a_restore_to_another_prefix_remembers_that_the_server_has_one_disk` in `tests/archive/test_verified_copies.py`.
- **Cost:** Such a restore is refused without one of the options.
