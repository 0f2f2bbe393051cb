# A27: a moved gateway's live readings waited for its old shard's disks

**Found by** an independent, model-run test of the core.

**Symptom.** With the old shard's disks over 85%, the newest acknowledged reading of a gateway became 6.1 s old after its move.

**Cause.** A live batch that begins before the active model is first copied to the old shard. Copies were always replay, which such a shard refuses.

**Fix.** If replay is refused, the copy of a live batch is stored as a live entry. In the same case, with a flush each second, the age stayed at 1.0 s.

**Test.** `test_a_live_batch_is_copied_to_a_shard_that_refuses_replay` in `tests/ingest/test_forwarding.py`.

**Cost.** One more field in a message between log nodes, which earlier releases ignore.
