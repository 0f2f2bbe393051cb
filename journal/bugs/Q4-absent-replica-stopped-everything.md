# Q4: after a power loss, one absent log node stopped every read

**Found by** an independent, model-run test of the core. The fixes of [S1](S1-reads-omitted-acknowledged-readings.md) and
[S2](S2-version-number-reused.md) caused it. There was no new version, old versions and the readings of intact shards got status 503,
and `/v1/status` gave "timeout" as the cause.

**Cause.** Every read began with a verified head, which needs every shard. The witness waited as long as its caller.

**Fix.** A head has been committed even if the store is old, so the versions up to it are served by number, unless a node knows a later
one. Readings are served if that head and every log node that answers have the API node's model, and no shard of readings lacks two members;
each shard still proves its own completeness. That assumes that no model change is known only to the absent nodes, while the store has
lost it too. The error names the absent nodes.

**Also fixed.** A standby that had not heard a leader, and reached no other witness, would continue a store that had gone back in
time. It now asks the log before its term, which can add 0.5 s to a takeover that is already over 1 s late.

**Test.** `tests/cluster/test_shard_outages.py`, and `test_a_stale_standby_that_reaches_no_other_witness_does_not_continue_an_old_store`.

**Not fixed: publishing.** With three failure domains A, B and C, and B absent, two histories leave the same bytes on A and C: a plain
power loss, and one in which A and B went on without C, and A then returned on an old disk image. In the second, publishing
reuses numbers, and drops versions and confirmed commands. These were considered, and not built:

- A version number on the sequencer's disk, or a manifest in two shards, adds no failure domain.
- Skipping numbers by the clock avoids the reuse, but hides the rollback, and loses the versions within it.

With more domains a quorum of reservations could work. Past states and alarms wait too, because they read the store. The
administrator's way on is to start the node, with an empty directory if need be. No rule decides it, so it is a limit in the manual, and `test_a_cold_start_without_one_replica_serves_stored_versions_and_intact_shards` asserts the refusal and the way on.
