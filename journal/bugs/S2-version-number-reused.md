# A version number was reused

**Found by** earlier work on the project; it was a known issue ([overlapping-faults.md](../overlapping-faults.md)).

**Symptom.** After a total power loss with an old store, version 223 got a second content.

**Cause.** (a) The last manifest may not be in the log yet. (b) The witness gave up on a shard after 5 s. (c) Only
sequencers knew that the cluster came from a backup.

**Fix.** A witness is informed by a running sequencer or API node, or else by every shard: by all members, or two in
good standing. In the second case the next number is skipped, and the old head is not served as the latest. Logging each
manifest before it is shown was considered; an API node could then not serve even a stale version while the log is down.

For (c), `gridtwin restore` also marks the log nodes, which report the backup's version to a starting sequencer.

**Test.** `tests/archive/test_version_numbers.py`, and
`tests/cluster/test_rollback.py`, `test_a_cold_start_awaits_every_log_node_and_skips_one_number`.

**Cost.** A start of the whole cluster publishes nothing until every log node has answered, and adds one entry to the
manifest's `skipped_ranges`.
