# A late backup run hid readings that earlier runs held

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** After two runs that were further apart than `retention_s`, the restore refused 6,870 readings of the first run.
- **Cause:** Expired segments share one tombstone, whose remainder kept the event times from the stream's start.
- **Fix:** The tombstone keeps the lowest event time after each of up to 128 indexes, densest at its end. The gap's start is therefore still rounded
  down, to a segment or a few of them.
- **Test:** `test_the_rest_of_an_expired_range_has_its_own_times` in `tests/archive/test_retention.py`.
- **Cost:** One optional field, of about 2 KB for each stream.
