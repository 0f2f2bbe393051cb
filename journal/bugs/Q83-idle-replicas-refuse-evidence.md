# Q83: one failed replica at a move withheld a correct report

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** The breaker was unknown for 10 s, although the old shard had its quorum.

**Cause.** A restarted replica learnt only from a frame request that versions had evaluated the statuses that its table lacks.

**Fix.** A request for evidence starts the same backfill, with the cut of the old model's last version.

**First attempt.** Only comparing the cuts failed in the original case, whose shard had no reading since the restart.

**Test.** `test_a_replica_that_has_served_no_frame_provides_evidence`.

**Cost.** Such a replica reads manifests and unevaluated statuses at a move.

**Rerun.** The original case passed.
