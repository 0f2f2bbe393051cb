# One damaged file of a backup ended the restore

- **Found by:** an earlier reading of the storage code; an independent, model-run test then reproduced it.
- **How it showed:** One flipped bit in an audit file or in the cluster's key ended `restore`, also with `--accept-loss`.
- **Cause:** Each file was stored once.
- **Fix:** A backup stores each file in `file-copies/` too, and its next run adds the copies to an older backup. `--accept-loss` gives up an audit
  file of which both are damaged.
- **Test:** `test_a_damaged_file_is_restored_from_its_copy` in `tests/archive/test_backup.py`.
- **Cost:** The model, the metadata and the audit files take twice the space in a backup.
