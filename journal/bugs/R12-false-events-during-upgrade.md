# R12: during the upgrade, a removed sensor's reports were listed as events

**Found.** An independent, model-run test of the operator's tools. Between the restarts of the log nodes and of the history
node, one query had 2 events for a breaker that had stayed closed.

**Cause.** A 0.3.0 history node sends no retirements ([Y1](Y1-removed-sensor-listed-events.md)), which the scanner
took for an empty list.

**Fix.** Such a request gets a retry signal if the model has retired a status sensor.

**Failed attempt.** The first test used the planned model changes, which retire no status sensor, and passed without the fix.

**Test.** tests/rollout/test_translation.py, `test_a_scan_without_retirements_is_refused_once_a_status_is_retired`.

**Cost.** Such a cluster lists no events until its history nodes are upgraded.
