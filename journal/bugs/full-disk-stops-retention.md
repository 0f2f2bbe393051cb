# Full disks stopped retention

- **Found by:** an independent, model-run test of retention and S3.
- **How it showed:** At 98% no version was published, so the horizon stood still and nothing was freed.
- **Cause:** The horizon followed the newest version's time.
- **Fix:** A replica that refuses readings for lack of space no longer waits for versions. The measured age still protects recent data.
- **Test:** `test_a_full_disk_is_freed_although_no_version_is_published` in `tests/archive/test_retention.py`.
- **Cost:** None.
