# Q43: a rollback of the store revived a cancelled drain request

**Found by** an independent, model-run test of the core.

**Symptom.** The node counted as a spare, but never replaced a crashed member.

**Cause.** A request in the record or on the node's disk won, whichever was older.

**Fix.** Each request and cancellation has an increasing time, and the later one wins. A counter would repeat after a rollback.

**Test.** `test_an_old_record_does_not_revive_a_cancelled_drain_request`.

**Cost.** One more field in the node's record and identity, which earlier releases ignore.
