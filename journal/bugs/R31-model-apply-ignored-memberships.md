# R31: `model apply` failed on a shard that only former spares served

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** The command timed out "waiting for every node of shard 0", while the shard was healthy.

**Cause.** It grouped the log nodes by their configured shard. The fix of [O22](O22-apply-failed-after-replacements.md) covered only its reads.

**Fix.** The groups come from the memberships. Former spares now also take turns to prepare. Both of the test's cases pass in a rerun.

**Test.** `tests/rollout/test_replaced_members.py`.

**Cost.** One read of the metadata store.
