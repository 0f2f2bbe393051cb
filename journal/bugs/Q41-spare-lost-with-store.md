# Q41: no step recovered a cluster that had lost a former spare and the store

**Found by** an independent, model-run test of the core.

**Symptom.** After a power loss, the disk with the embedded store and a former spare was empty. `metadata restore` refused to run.

**Cause.** The spare learns its membership only from the store, the restarted survivors wait for it, and the restore took the membership
only from a complete replica.

**Fix.** The restore first stores the newest membership that any log node has on its disk, and then waits up to 30 s for the shards.

**Test.** `test_a_former_spare_that_is_lost_with_the_store_rejoins_after_a_power_loss`.

**Cost.** With changed members and an incomplete shard, the first restore fails after 30 s instead of at once.
