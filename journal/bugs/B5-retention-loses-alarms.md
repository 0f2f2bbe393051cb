# With retention, `metadata restore` reset the alarm list

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** Confirmed shelvings and an open alarm were gone after the restore.
- **Cause:** Retention kept neither the newest logged copy of each bucket of answers, nor the blobs that the list's newest backup names.
- **Fix:** One list of live blobs serves retention and the archiver. It now has those, and the newest logged manifest with its parts. A replica keeps
  its own newest copy of a bucket unless the metadata store shows that a later one is in the log.
- **Test:** `test_the_newest_blob_of_each_series_does_not_expire` and the test after it in `tests/archive/test_live_blobs.py`.
- **Cost:** Each of the 1,024 buckets can keep one more segment beyond the retention time.
