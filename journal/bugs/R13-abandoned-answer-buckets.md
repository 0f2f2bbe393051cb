# R13: `metadata restore` on a restored cluster dropped confirmed alarm commands

**Found.** An independent, model-run test of the operator's tools. One of two shelvings was gone, and the other was that of
the cluster before the restore.

**Cause.** A backup reads the buckets of answers before it lists the log, so its log can have later copies of them. The
restored cluster continued from the earlier values, and `metadata restore` then preferred the abandoned copies.

**Fix.** Before the restored cluster has a head, it logs a copy of each such bucket with a higher position. A bucket
keeps the difference as `skipped_count`. That also covers backups of 0.3.0.

**Rejected.** Adopting the later copies. They can name blobs that the backup lacks, and versions that it skips.

**Test.** tests/archive/test_backup.py, `test_the_log_of_a_restored_cluster_yields_its_own_answers`.

**Cost.** One more field in a bucket, and one more summary of each shard at the first start.
