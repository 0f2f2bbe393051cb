# Q53: a report that a sensor disputed under 0.3.0 still applies after the upgrade

**Found.** An independent, model-run test of the crew report fixes. The sensor differed and fell silent 45 s before a rolling upgrade; the breaker stayed `open`, as 0.3.0 showed it.

**Cause.** Release 0.3.0 logs no dispute marks, and the backfill omits the readings that a version has evaluated.

**Open.** One scan of each report's statuses at the first start would find them. It was not built: for a silent sensor it reads up to 7 days of an area's log,
and a shorter one has already stopped the live estimate in an archive outage (Q31). A report expires within 7 days.

**Test.** tests/known_bugs/test_crew_reports.py.
