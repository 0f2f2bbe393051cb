# Q32: an old resent reading revives a disputed crew report

**Found.** An independent, model-run test of the core fixes.
After a rolling restart, the breaker was `open, inferred` again.

**Cause.** A rebuilt table lacks the disputing reading, so any agreement counts as later.

**Open.** No fix has been tried. The agreement must follow the dispute.

**Test.** tests/known_bugs/test_crew_reports.py.
