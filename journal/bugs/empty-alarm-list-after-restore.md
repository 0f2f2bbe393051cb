# The alarm list was empty for a moment after a restore

- **Found by:** the schedule `mix_storage_faults` of `experiments.overlapping_faults`, with seed 2.
- **How it showed:** Right after the restored cluster's first versions, `/v1/alarms` lacked two acknowledged alarms. They were listed later.
- **Cause:** Only a node's first evaluation recreated the list from its backup.
- **Fix:** The first read does.
- **Test:** `test_the_first_read_after_a_restore_has_the_alarms` in `tests/archive/test_live_blobs.py`.
- **Cost:** While there is no list, each read also looks up the first backup.
