# L5: GridtwinDiskFullWithinAWeek matched healthy nodes

**Found.** An independent, model-run test of limits. Six nodes without a replica exported `gridtwin_log_days_until_full`
as 0.

**Cause.** The gauge started at 0, and only a replica set it. A drained node kept its last values.

**Fix.** The gauge starts at +Inf, and a node that gives up its replica resets the gauges of the replica.

**Test.** tests/log/test_metrics.py, for the initial value.

**Cost.** None.
