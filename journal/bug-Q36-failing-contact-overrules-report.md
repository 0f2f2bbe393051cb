# Q36: a failing contact overrules a crew report that flows confirm

**Found.** An independent, model-run test of the core fixes.
A suppression did not restore the report.

**Cause.** The report is overruled at the change, before a later flow can confirm it.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_crew_reports.py.
