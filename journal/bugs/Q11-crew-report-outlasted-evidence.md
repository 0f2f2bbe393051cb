# Q11: a crew report outlasted newer good evidence

**Found by** an independent, model-run test of the core. The fix of [J6](J6-late-operation-left-crew-report.md) was incomplete.
In each case, silent gateways left a closed breaker `open` by a crew report.

| Cause | Fix |
|---|---|
| The suppression of one sensor also discounted the breaker's other sensor | It covers one sensor. A disputed report applies only if all are suppressed, or the newest good reading agrees. |
| A late operation left the table's 12 buckets after 6 s of scans, so the report was only disputed. So was one over 35 minutes late. | The table keeps the time of each sensor's last change, and its age saturates below "none" |
| Flows that arrive late reach no version | History nodes estimate the state at the newest unused readings of the branch's gateways, and mark the report |

**Test.** The last three in `tests/telemetry/test_evidence.py`, and `test_flows_that_arrive_late_overrule_only_a_wrong_report`.

**Cost.** 24 bytes for each status sensor on a log node.
Each history node lists every shard's overrides once a second, and estimates a past state for each review. Not measured at full size.

**After a restart.** A log node that restarted over 16 s later had forgotten the gateway's newest time. The scan of J6 now recovers it, and the history
node asks every replica, because only one may have scanned: `test_flows_before_a_long_restart_overrule_an_earlier_report`.

**Remains.** Late flows end a report only after their review, which needs a history node. Only a gateway's newest time is reviewed, and the scan covers only
areas with a report.

**Closed in 0.5.0**, where [the report's state](../crew-report-state.md) replaces this fix.
