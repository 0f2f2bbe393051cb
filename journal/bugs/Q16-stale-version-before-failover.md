# Q16: clients left a cut-off API node only after it had marked a current version stale

**Found by** an independent, model-run test of the core: one falsely stale version in `random_faults`, seed 7102. Dropping only the connections
that an API node opens, for 7 s, repeated it in 2 of 3 faults.

**Cause.** The node still received versions and forwarded them on time, so its clients stayed until its watermarks expired. The first guess was the
race after a heal that [S11](S11-current-versions-shown-as-stale.md) left; five isolations in both directions did not show it.

**Fix.** While the watermark of a shard that supplied frames is over 2.5 s old, each update waits up to 0.5 s for it. Clients fail over after
0.25 s. The same wait covers the race after a heal. A node that cannot confirm a shard for 5 s still reports its areas as stale, also over HTTP.

**Test.** `test_a_client_leaves_a_node_before_its_watermarks_expire` and `test_the_first_update_after_a_partition_waits_for_the_watermarks`.

**Cost.** A client that reaches only such a node gets two updates per second.
