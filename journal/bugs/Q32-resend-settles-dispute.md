# Q32: an old resent reading revives a disputed crew report

**Found.** An independent, model-run test of the core fixes.
After a rolling restart, the breaker was `open, inferred` again.

**Cause.** A rebuilt table lacks the disputing reading, so any agreement counts as later.

**Invariant.** Once no status is fresh, a report applies unless it is overruled, or the newest good reading after it, of the sensors
that are not suppressed, differs. Arrival order, duplicates, rebuilds and moves do not matter. Only a change outside a suppression
overrules, and for good. Overruling cannot be a function of the set alone: a reading that arrives later can show that the change
preceded the report.

**Fix.** The replica that serves frames logs each sensor's last positions in a copy of the report, 5 s before they leave a rebuild's
lookback. Frames use the union of those and the table.

**Rejected.** Requiring the agreement to follow the mark: a second dispute has no mark, and Q33 remains. Logging at each change of
the verdict: two scanned sensors that disagree would log without end.

**Test.** tests/telemetry/test_crew_report_invariant.py compares seeded histories with a reference model. Without their moves, 67 of
its 100 failed before the fix; 500 pass now. It found two errors in the first attempt: a move lost the ended suppressions, and an
on-change reading from before the report counted although no heartbeat had confirmed it.

**Changed test.** `sensors_disagree` in test_evidence.py expected a report to apply beside a late differing reading 1 s after another
sensor's agreement, although the same readings on time dispute it. It now has simultaneous readings, and a new test has the old ones.

**Cost.** Up to 33 records for each report and sensor, and more at a move; each keeps its segment local like any override. 32 bytes for each
status sensor. After 32 records, a sensor that has ever differed withholds the report in an outage. Not measured at full size.

**Remains**, by reading. No version waits for a record, so a power loss can separate the record of a late reading from its version.
