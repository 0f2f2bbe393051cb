# N3: a worker cut off from one healthy shard kept its areas

**Found by** an independent, model-run check of the core under link faults. 19% of the buses stayed unknown, while every node looked
healthy.

**Cause.** The worker took the shard for lost, and nobody compared it with the other workers.

**Fix.** Results name the shards that did and did not supply frames. A worker that misses one for 1 s, while another worker reaches it, is
quarantined.

**Test.** `test_areas_leave_a_worker_that_cannot_reach_their_healthy_shard` in tests/versions/test_partial_partitions.py.

**Cost.** Two optional fields in results. The worker is tried again after each quarantine, and its areas are then unknown for about another
second.
