# Q33: a settled crew report is lost at a restart and in past states

**Found.** An independent, model-run test of the core fixes.
A breaker with one suppressed and one silent sensor became unknown.

**Cause.** Since 674b9a6, the settlement depends on a reading that only the running table has.

**Open.** No fix has been tried. The change stays, because it ends a wrong position (Q11).

**Test.** tests/known_bugs/test_crew_reports.py.
