# T6: current readings expire with their gateway's last claim

**Found.** CI: `test_a_failing_contact_does_not_overrule_a_report_that_flows_confirm` failed once. With delays between its deliveries, on a loaded machine, it failed 5 of 6 times.

**Cause.** A live version drops the readings and statuses of a gateway whose last reported interval ended 4 to 5 s ago. A batch need not claim an interval,
so readings that were 0.7 s old were dropped too. For 1 s no flow confirmed the crew report, and the failing contact overruled it for good.
This is the mistake of [Q37](Q37-heartbeats-hide-late-flows.md#readings-without-claims), in the function beside it.

The test's gateways claimed an interval only by chance: `send_readings` left the client's flush timer on, against docs/gateways.md, so a connection that took over 100 ms added a heartbeat.

**Wrong guess.** That the test's repeated values made the gateways count as frozen. With new noise in each delivery, it failed 4 of 6 times.

**Fix.** Only readings that are themselves 4 s old are dropped. `send_readings` has no flush timer. With both, the delayed test failed only where deliveries were over 5 s apart,
which is what remains of [Q36](Q36-failing-contact-overrules-report.md).

**Test.** `test_current_readings_do_not_expire_with_the_last_claim_of_their_gateway`.

**Cost.** None measured; two more array comparisons while a gateway expires.
