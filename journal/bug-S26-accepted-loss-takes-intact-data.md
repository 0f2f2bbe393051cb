# An accepted loss took intact data too

- **Found by:** an earlier reading of the storage code.
- **How it showed:** One damaged record, or a damaged index, cost its whole segment.
- **Cause:** A tombstone always stood for a whole segment.
- **Fix:** `restore --accept-loss` keeps every record of a raw segment that passes its own checksum. Not fixed: `log accept-loss` still gives up whole
  segments, because the history's caches rely on a sealed segment's range, and missing replay still has no lower bound in time.
- **Test:** `test_a_restore_gives_up_only_the_damaged_entries_of_a_segment` in `tests/archive/test_loss.py`.
- **Cost:** None.
