# Q62: a rebuilt table hides older late flows

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** After one replica's restart, late flows behind a newer, timely reading did not overrule a report.

**Cause.** A rebuild records timely batches as late ones, and the review sees only the newest late time of all replicas.

**Fix.** One newest time was the fault: late voltages also hid flows of the same or an earlier time, without any restart. A table now lists each gateway's
8 last arrivals of late batches, one for each 2.1 s of event time. The review tests every arrival that any replica lists.
Of a longer replay, it tests those that are listed at a pass, and the newest time.

**First attempt.** In 1 of 100 random histories, a restart then overruled a report whose dispute had been settled. The review also acted on status changes
in its past states; it now uses only flows (tests/history/test_late_flow_review.py).

**Test.** tests/telemetry/test_late_evidence.py.

**Cost.** 128 bytes for each gateway, and more past states after a replay: still at most two for each report, gateway and pass.

**Rerun.** In the original case, the report was overruled after 1.2 s.

**Open.** The sampling of a long replay (tests/known_bugs/test_crew_reports.py). Full coverage needs an unbounded list, and a past state for every 3 s of the replay.

## The pause between passes

`test_flows_before_a_long_restart_overrule_an_earlier_report` exceeded its 15 s once under load; its logs were not examined. The pause was four times the whole pass,
including its waits for a starting shard and for a version, so a wait of 5 s postponed the next pass by 20 s.
Only the time for past states counts now (`test_only_computation_extends_the_pause`).
With four clusters on four cores, the test failed again: the restarted history node was not ready after 28 s, and the limit includes that start.

**Closed in 0.5.0**, where [the report's state](../crew-report-state.md) replaces this fix.
