# C762: a late round merged the parts of a burst

**Found by** an independent, model-run review of a test that could fail on a stalled machine. It was shown with delayed rounds in
that test, not on a running cluster.

**Symptom.** A burst of 1,000 batches on one connection was stored in two group commits instead of four.

**Cause.** A timer releases 250 deferred batches every 100 ms, whether or not the earlier ones have been committed. So the group
grew just when the node was late.

**Fix.** Before a release, the node commits the live group if that still has batches of the connection. Delaying the release
instead was not tried: it would prolong the wait for a response on an overloaded node.

**Test.** `test_a_burst_of_small_batches_is_spread_over_group_commits_and_each_is_answered` in `tests/ingest/test_shares.py`, with
`round_delay_s=0.25`. Its assertions are unchanged.

**Cost.** One more entry for each release that finds such a group, which takes a round that is about 100 ms late.
