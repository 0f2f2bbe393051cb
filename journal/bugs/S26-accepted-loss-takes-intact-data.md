# An accepted loss took intact data too

- **Found by:** an earlier reading of the storage code.
- **How it showed:** One damaged record, or a damaged index, cost its whole segment.
- **Cause:** A tombstone always stood for a whole segment.
- **Fix:** `restore --accept-loss` and `log accept-loss` keep every record of a raw segment that passes its own checksum, in the second case on any member. A replica
  replaces the segment with its pieces in one transaction of the catalog. Scans and the history's caches rely on a sealed segment's range, so a scan that overlaps
  the split is refused, and the scanner restarts.
- **Not fixed:** A damaged Parquet file goes whole, because each of its entries is spread over all row groups. Missing replay has no lower bound in time: nothing
  that is left says how old it was.
- **Test:** `test_a_restore_gives_up_only_the_damaged_entries_of_a_segment` and the tests after it in `tests/archive/test_loss.py`.
- **Cost:** `log accept-loss` needs this release on all members, and reads each damaged segment three times.
