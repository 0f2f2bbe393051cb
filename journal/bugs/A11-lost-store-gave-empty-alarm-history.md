# A lost store gave an empty alarm history

**Found by** an independent, model-run test of the alarms.

**Symptom.** Between the loss of the metadata store and its restore, `gridtwin alarms history` printed nothing and
exited with 0.

**Cause.** An absent alarm head was taken for an empty list.

**Fix.** The [checked store](C5-O21-rolled-back-store-served.md) refuses every read of an empty store once a version
is known.

**Test.** `tests/cluster/test_rollback.py`, `test_an_old_or_empty_store_is_neither_read_nor_written[True]`.

**Cost.** Alarms are unavailable until the restore.
