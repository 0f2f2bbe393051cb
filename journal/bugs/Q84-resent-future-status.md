# Q84: a resent future status settled a dispute, or overruled a report

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** A status that was 3 s ahead was void, but its later copy counted.

**Cause.** The evaluation of crew reports ignored the FUTURE marks.

**Fix.** A sensor's newest good reading is unusable if it has the newest marked time that has passed.
A copy of an earlier marked reading still counts, because the table joins past marks.

**Test.** `test_a_good_copy_of_a_void_status_changes_no_report`.

**Cost.** None.

**Rerun.** The original case passed.

**Open.** A good copy of an older void status settles a dispute (tests/known_bugs/test_crew_reports.py).

**Failed attempt.** Treating every reading up to the newest void time as unusable passed that test. It also discarded a late, good reading
that contradicts the report, which then applied. An exact fix must keep and log every void time.

**Closed in 0.5.0**, where [the report's state](../crew-report-state.md) replaces this fix.
