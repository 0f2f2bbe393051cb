# After an accepted loss, the model could never be changed

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** `model apply` and `model list` failed for good once the active model's record was lost.
- **Cause:** Both need the earlier activations, which only that record lists.
- **Fix:** An activation with the hash `lost` stands for them. Times before the active model get status 410, and the next `model apply` stores a
  complete record.
- **Rejected:** An empty list: it would apply the present model to all earlier times.
- **Test:** `test_a_lost_model_record_refuses_only_earlier_times` in `tests/archive/test_live_blobs.py`.
- **Cost:** None.
