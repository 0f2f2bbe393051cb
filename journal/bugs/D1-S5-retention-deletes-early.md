# A wrong clock made retention delete recent data

- **Found by:** an earlier reading of the storage code (S5), and an independent, model-run test of retention and S3 (D1).
- **How it showed:** With a clock that was 30 days ahead, raising `retention_s` or restoring the metadata store deleted 46,716 readings that were 30 s
  old. With an unchanged setting, a clock one day ahead or behind deleted readings after about 70 of 120 s.
- **Cause:** Age was a difference of cluster times. A record in the metadata store only limited the horizon's speed, and only while it existed with
  the same `retention_s`.
- **Fix:** Each replica records, with or without `retention_s`, the periods in which the cluster clock followed the monotonic clock. The horizon is at
  most the lowest cluster time of the last `retention_s` of that measured time. After a start, a replica continues the longest history of itself and
  its peers, and deletes nothing before a peer has answered. This replaces the speed limit and its test.
- **Rejected:** Keeping the limit across settings: the record is lost with the metadata store, and at double speed data still goes early.
- **Test:** `test_a_wrong_clock_deletes_nothing` and `test_the_horizon_never_passes_a_recent_stamp` in `tests/archive/test_retention.py`.
- **Cost:** Data stays longer by any time for which its whole shard was down. Each replica writes a small file every 5 s. The time before the first
  start of this release is taken from the stamps.
