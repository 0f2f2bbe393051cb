# Q37: timely heartbeats hide late flows from the review of crew reports

**Found.** An independent, model-run test of the core fixes.
The past state was closed, while the live one stayed `open, inferred`.

**Cause.** `_has_version_used` takes a gateway that was not silent for one whose readings were used.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_crew_reports.py.
