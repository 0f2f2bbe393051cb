# Q11: a crew report outlasted newer good evidence

**Found by** an independent, model-run test of the core. The fix of [J6](bug-J6-late-operation-left-crew-report.md) was incomplete.
In each case, silent gateways left a closed breaker `open` by a crew report.

| Cause | Fix |
|---|---|
| The suppression of one sensor also discounted the breaker's other sensor | It covers one sensor. A disputed report applies only if all are suppressed, or the newest good reading agrees. |
| A late operation left the table's 12 buckets after 6 s of scans, so the report was only disputed. So was one over 35 minutes late. | The table keeps the time of each sensor's last change, and its age saturates below "none" |

**Test.** The last three in `tests/telemetry/test_evidence.py`.

**Cost.** 24 bytes for each status sensor on a log node. A mark does not name its sensor, so an operator must also suppress a silent second sensor.
