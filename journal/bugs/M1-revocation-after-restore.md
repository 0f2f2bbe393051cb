# Revocations could not be repeated after a restore

- **Found by:** an independent, model-run test of the administrator's commands.
- **How it showed:** Credentials that were issued after the backup stayed valid after `credentials revoke`, and a replacement equalled the leaked
  credential.
- **Cause:** Generations counted up from the restored record, and the command refused a name without a record.
- **Fix:** Each restore of the records stores its time in milliseconds, and later generations start above it. On a restored cluster, the command also
  revokes an unknown name that is no gateway's, and says that it is unknown.
- **Test:** `tests/archive/test_restored_credentials.py`; the unknown name in `test_restored_clusters_have_the_history_and_reuse_no_version` in
  `tests/archive/test_backup.py`.
- **Cost:** On a restored cluster, a misspelled name gives a warning instead of an error.
