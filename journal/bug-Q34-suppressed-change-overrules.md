# Q34: a change during a suppression later overrules a crew report

**Found.** An independent, model-run test of the core fixes.
The report stayed overruled after the suppression was renewed.

**Cause.** Since 674b9a6, `position_times_us` keeps a change of any age, also a suppressed one.

**Open.** No fix has been tried. The change stays, because it ends a wrong position (Q11).

**Test.** tests/known_bugs/test_crew_reports.py.
