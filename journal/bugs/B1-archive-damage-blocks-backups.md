# One damaged archive object made every backup fail

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** After one flipped bit in a directory archive, `gridtwin backup` failed on every try, although the mirror was intact.
- **Cause:** Replicas served an archived file in place without verifying it. Only the client saw the wrong checksum.
- **Fix:** A replica verifies the file before its first chunk, serves a verified copy from the mirror otherwise, and requests a repair. A query whose
  read in place fails does the same.
- **Test:** `test_a_backup_reads_the_mirror_if_the_padding_of_an_object_is_damaged` in `tests/archive/test_verified_copies.py`.
- **Cost:** One more read of each archived file that a backup or a peer copies. Not measured.
