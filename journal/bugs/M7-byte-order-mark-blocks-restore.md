# A byte order mark in cluster.toml made a backup unusable

- **Found by:** an independent, model-run test of the administrator's commands.
- **How it showed:** `restore` ended with a traceback.
- **Cause:** It decoded the file without the encoding that every other command uses.
- **Fix:** It accepts the mark.
- **Test:** `test_a_configuration_with_a_byte_order_mark_is_restored` in `tests/archive/test_backup.py`.
- **Cost:** None.
