# Q31: a restart in an archive outage stopped the estimate

**Found.** An independent, model-run test of the core fixes.
With one crew report in force, all areas stayed stale.

**Cause.** The backfill for J6 bisected from the report's creation, so its first probe read archived segments.

**Fix.** The search widens backwards from the present. By reading, it still needs the archive if the shard's newest evaluated
readings are there.

**Test.** tests/telemetry/test_backfill_archive.py.

**Cost.** Up to twice as many probes.

**Rejected.** Serving frames without the report while the archive is absent: their cuts would declare the unread statuses evaluated, and another replica would apply the report.

**Open.** tests/known_bugs/test_crew_reports.py shows that wait.

**Closed in 0.5.0**, where [the report's state](../crew-report-state.md) replaces this fix.
