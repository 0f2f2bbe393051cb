# An accepted loss refused a week of new readings

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** After `restore --accept-loss` of a segment with an override, every query about the next 7 days got status 410.
- **Cause:** The tombstone kept the override's index range of 7 days, or the time of a reading far in the future.
- **Fix:** A tombstone has the range of its readings, which ends at the time of sealing, and refuses past states for a lost override only until the
  acceptance. A lost reading that was flagged as future is no longer reported at its own time. Tombstones of release 0.3.0 keep their range.
- **Test:** `test_a_lost_segment_refuses_no_later_readings` in `tests/archive/test_loss.py`.
- **Cost:** Two optional fields of a tombstone.
