# A mirror on the archive's S3 server counted as a second disk

- **Found by:** an independent, model-run test of retention and S3.
- **How it showed:** With `archive_is_redundant = false` and a mirror in another bucket, or at the same prefix, the replicas deleted their copies.
- **Cause:** Each S3 store counted as a device of its own, though all share one endpoint.
- **Fix:** All S3 locations count as one device. A backup's location is compared with the archive's after symbolic links are resolved. Two partitions
  of one disk still count as two file systems.
- **Test:** `test_a_mirror_on_the_same_server_is_no_second_copy` in `tests/archive/test_s3.py`.
- **Cost:** Such a cluster stops archiving until it has a mirror elsewhere.
