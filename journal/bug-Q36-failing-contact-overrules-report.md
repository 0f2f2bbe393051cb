# Q36: a failing contact overrules a crew report that flows confirm

**Found.** An independent, model-run test of the core fixes.
A suppression did not restore the report.

**Cause.** That of [Q37](bug-Q37-heartbeats-hide-late-flows.md#readings-without-claims): the gateways claimed no intervals, so their flows had too little weight to confirm the report at the change.

**Wrong guess.** That only flows after the change can confirm it. The test for a deferred overruling passed without that change, which was dropped.

**Test.** `test_a_status_change_overrules_a_report_unless_flows_without_claims_confirm_it`.

**Remains.** If the flows end before the contact is suppressed, the change overrules the report then, and the position is unknown. No record says that flows have confirmed it;
one for each change would let a chattering contact fill the log. tests/known_bugs/test_crew_reports.py.
