# An empty log disk was trusted when the store was empty too

**Found by** an independent, model-run test of the core.

**Symptom.** Reads answered 200 with 0 of 70 published readings, and a version number got a second content.

**Cause.** An absent token matched an absent record, and an absent head required no entries, so the replica gained
standing after 1 s.

**Fix.** As for [S1](S1-reads-omitted-acknowledged-readings.md). The sequencer also lowers its witness only for an
erased cluster.

**Test.** `tests/log/test_silent_loss.py`, `test_an_empty_disk_is_not_trusted_although_the_metadata_store_is_empty_too`.

**Cost.** That of S1.
