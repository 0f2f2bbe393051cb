# A restore that had lost the applied model never published

- **Found by:** an independent, model-run test of the administrator's commands.
- **How it showed:** After `restore --accept-loss` of the segment with the model's record, no version was published, and no command could supply the
  model.
- **Cause:** A backup held only the first model as a file.
- **Fix:** It holds the active model as files too. A restore puts them in `model/restored/`, where nodes and commands find them, and `cluster
  export-host` copies them. For `log accept-loss`, see [R3](R3-backup-lacks-active-model.md).
- **Test:** `test_a_restore_that_has_lost_the_record_of_the_active_model_publishes` in `tests/archive/test_backup.py`.
- **Cost:** Two more copies of each model that is active during a backup.
