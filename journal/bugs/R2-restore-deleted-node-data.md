# A restore into a new directory deleted the existing cluster's node data

- **Found by:** an independent, model-run test of the operator's tools.
- **How it showed:** After `restore` into an absent directory beside the cluster's, on each host, the original cluster had 0 of the 11,450 readings that it had
  acknowledged after the backup.
- **Cause:** `NEW/../gridtwin-data-X/NODE` does not exist while `NEW` does not, so it passed as empty. The restore then created `NEW`, and cleared the directory.
  The fix of [M3](M3-key-rotation-deleted-data.md) had made such a path the default.
- **Fix:** Paths are resolved before the check, also for `cluster init` and `export-host`. A restore clears only a directory that had its token before it started.
- **Test:** `tests/archive/test_restore_targets.py`.
- **Cost:** None.
