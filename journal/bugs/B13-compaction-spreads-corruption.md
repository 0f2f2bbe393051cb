# Compaction copied one disk's corruption to all replicas

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** One bit of a new Parquet file was flipped on one node. Both peers copied the file and deleted their raw segments; 85,170
  acknowledged readings were unreadable for good.
- **Cause:** The compactor verified the page cache, and the node took the checksum from a later read of the disk. The archive's checksum of a raw file
  also came from a second read.
- **Fix:** The compactor builds, verifies and hashes one buffer, and the node compares the disk with that hash. A raw file's records are verified in
  the read that gives its checksum. `Segment.has_verified_checksum` marks such checksums; a file without the mark is decoded before it replaces a
  copy. The other places that delete or overwrite a copy were checked too: a repair, a restore and `log convert` read their files back; an audit file
  is read twice before it is deleted; an archived object's mere existence no longer replaces a local file; an object is overwritten only from a source
  with the right checksum; and a directory store links a new object, so that it cannot replace a concurrent writer's. `damaged/` and `lost/` needed no
  change.
- **Rejected:** Dropping the page cache alone: a wrong second read would still define the checksum.
- **Test:** `test_a_compacted_file_that_one_disk_stores_wrongly_replaces_nothing` and the test after it in `tests/compaction/test_lifecycle.py`;
  `tests/archive/test_verified_copies.py`.
- **Cost:** The compactor holds its output in memory. Segments have one more optional field. Time was not measured.
