# T8: a console test expected one group of alarms, and got two

**Found** in one run of the whole suite on a busy machine: `test_alarm_is_shared_outlasts_an_outage_and_leaves_a_trace` saw a group of only two of the twelve silent gateways.

**Cause, by reading.** The test stops all gateways together, but their last messages are some milliseconds apart, so one version can call only some of them silent. Silent areas are one
[group](../../docs/alarms.md#groups) only if they are adjacent, and an alarm keeps its group. Area 1, which had the two, touches only area 0.

**Fix.** The test first silences one gateway of area 0, which touches all others. Its assertions are unchanged, and it now also needs later alarms to join an existing group.
