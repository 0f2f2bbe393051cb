# Y2, Y3: a gateway's move to another shard invented and hid breaker events

**Found.** An independent, model-run test of history and model changes. After a move, a replay, a resend or a move back
listed operations that never happened (Y2), and a trip during the move was never listed (Y3).

**Cause.** Each shard derived changes from its own part of a sensor's reports. The fix of O5 joined those lists, and the
fix of S7 gave the earlier shard isolated later reports.

**Fix.** For a breaker with points on several shards, the shards return runs and claims. The history node merges them, has
the runs expanded that another shard's report interrupts, and extends the search for previous reports on all shards together.

**Test.** tests/history/test_events_after_model_changes.py, and `test_events_do_not_depend_on_the_shards_of_the_reports` in
tests/history/test_breaker_events.py.

**Cost.** Such a breaker takes further requests, with at least 21 bytes for each sensor and segment; not measured. Over
96 MiB from one shard, the range is refused. The request is new, so such queries fail until the log nodes are upgraded.
