# X32: a load that stops behind parallel branches rejects their statuses

**Found.** An independent, model-run test of the estimator fixes.
There were four false `breaker_conflict` alarms, and after 14 s the live bus was unknown.

**Cause.** `_trace_drop` followed the idle parallel branch back to the supply, whose flows then ruled out a stopped load.

**Fix.** The trace does not enter the other bus of the branch whose flow has ended, unless that flow may have moved to the path that leads there.

**Failed attempt.** That alone let a tripped line with stuck statuses return to `closed` once the load behind its parallel line had
stopped, because the angle difference vanished. Equal angles no longer confirm a branch that the flows have shown open.

**Test.** `tests/estimation/test_ended_flows.py`. The cluster case holds.

**Cost.** None was seen in 400 random scenarios and 70 generated instances.

**A loop through three areas.** No area sees the whole of it. The trace now also ends at a live bus whose metered load stopped with the flow.
Only a measured flow is explained so; with inferred ones too, a tripped parallel line with stuck statuses returned to `closed`.
With an unmetered load or branch, the loop's breakers can still stay unknown.
