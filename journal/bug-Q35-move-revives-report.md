# Q35: a gateway's move keeps a contradicted crew report

**Found.** An independent, model-run test of the core fixes.
A late operation in the 0.5 s before the move left the breaker `open, inferred` in 5 of 5 runs.

**Cause.** By reading, the overrides are copied before the mark exists, and no mark follows them.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_crew_reports.py.
