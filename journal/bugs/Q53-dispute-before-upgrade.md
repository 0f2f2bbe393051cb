# Q53: a report that a sensor disputed under 0.3.0 still applies after the upgrade

**Found.** An independent, model-run test of the crew report fixes. The sensor differed and fell silent 45 s before a rolling upgrade; the breaker stayed `open`, as 0.3.0 showed it.

**Cause.** Release 0.3.0 logs no dispute marks, and the backfill omits the readings that a version has evaluated.

**Fix.** At its first start, a log node scans backwards for the newest status of each silent sensor with a crew report, and logs it. Frames do not wait for the scan,
because it may need the archive (Q31); until it ends, the report applies as it did under 0.3.0.

**Test.** `test_a_status_that_release_0_3_0_has_evaluated_is_logged_once`.

**Cost.** The file `statuses-logged` on each log node. An upgraded or new node reads the area's log back to the report's creation, paced as a query is.

**Open.** tests/known_bugs/test_crew_reports.py shows the report applying during the scan. Withholding until then was rejected: a node cannot tell which silent
sensors have differed, so correct reports would lapse on each upgraded or new node, for as long as the archive is absent.

**Closed in 0.5.0**, where [the report's state](../crew-report-state.md) replaces this fix.
