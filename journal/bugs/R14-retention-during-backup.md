# R14: with retention, a verified backup lacked the alarm list

**Found.** An independent, model-run test of the operator's tools. A backup was paused for 25 s. It verified and restored,
but the alarm list started empty.

**Cause.** Retention keeps the blobs that the present metadata needs. The list got a new checkpoint during the run, and the
old one, which the backup's metadata named, was deleted before it was copied.

**Fix.** A run asks retention's own planner which blobs its metadata needs. If one has expired, it records only its
progress, and repeats with newer metadata. Each pass copies only what is new; after five the run fails.

**Rejected.** Letting a backup pin blobs: an abandoned run would need a lease, and a paused one would outlast it.

**Test.** tests/archive/test_backup.py, `test_a_backup_is_repeated_if_retention_deletes_a_blob_of_its_metadata`.

**Cost.** With retention, a run reads a few blobs first, and so can need the archive.
