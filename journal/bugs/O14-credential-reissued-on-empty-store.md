# An empty store reissued a leaked credential

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** `credentials issue` before the restore exited with 0 and wrote the credential that it was to replace.

**Cause.** The generation came from a store that had lost it.

**Fix.** Commands use the [checked store](C5-O21-rolled-back-store-served.md). A restore also writes the change
marker, so that nodes read the restored revocations at once.

**Test.** `tests/cluster/test_rollback.py`, `test_an_old_or_empty_store_is_neither_read_nor_written`.

**Cost.** No credential can be changed until the restore.
