# Q36: a failing contact overrules a crew report that flows confirm

**Found.** An independent, model-run test of the core fixes.
A suppression did not restore the report.

**Cause.** That of [Q37](Q37-heartbeats-hide-late-flows.md#readings-without-claims): the gateways claimed no intervals, so their flows had too little weight to confirm the report at the change.

**Wrong guess.** That only flows after the change can confirm it. The test for a deferred overruling passed without that change, which was dropped.

**Test.** `test_a_status_change_overrules_a_report_unless_flows_without_claims_confirm_it`.

## Flows that end before the suppression

The change then overruled the report, because no record said that flows had confirmed it.

**Fix.** If flows from over 1 s after the change have the reported position, the worker logs their time in a copy of the report. An earlier change then only disputes it.

**Test.** `test_a_failing_contact_does_not_overrule_a_report_that_flows_confirm`.

**Cost.** At most 32 records for each report.

## A version without flows before the record exists

**Fix.** The worker also counts a confirmation that it is still logging (`test_a_confirmation_counts_while_it_is_being_logged`).

**Open.** The 33rd refuted change overrules the report (tests/known_bugs/test_crew_reports.py). Without the limit, a failing contact would keep any number of segments on the local disk.

**Closed in 0.5.0**, where [the report's state](../crew-report-state.md) replaces this fix.
