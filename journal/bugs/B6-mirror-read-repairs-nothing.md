# A read from the mirror repaired nothing

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** With S3, a missing object or a damaged index, the read succeeded from the mirror and the damage stayed. After the mirror was
  replaced, 11,450 readings were gone.
- **Cause:** `read_object` dropped the first store's error once the second had succeeded.
- **Fix:** It reports the damaged copy. The reader, which can be the history process, leaves a request in `archive-repairs/`, and the archiver repairs
  it after its check of the mount. A failed repair shows in `log status`. Archived audit files are repaired too.
- **Rejected:** Repairing within the read: it could write to a bare mount point.
- **Test:** `test_a_read_from_the_mirror_repairs_the_archive` and `test_an_audit_file_is_repaired_from_the_mirror` in
  `tests/archive/test_verified_copies.py`.
- **Cost:** A repair reads the segment twice. Not measured.
