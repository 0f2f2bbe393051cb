# X55: a later opening nearby ends the doubt about a refuted status

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** Stuck statuses that flows had refuted became `closed, observed` again.

**Cause.** `_trace_drop` returns at any later operation, which then counts as the explanation of the ended flow.

**Fix.** An opening explains no doubted drop if its status was still confirmed closed after that drop. Beyond a tie, the later end of
the tie's flow shows the same.

**Failed attempt.** After a failover, the time of the report first stood for that confirmation. With 4 s status scans, correct breakers
then stayed unknown. An adopted status is now assumed to be up to 5 s late, unless flows have shown the doubted branch open.

**Test.** `tests/estimation/test_ended_flows.py`.

**Limit.** If both events fall between two scans of the flow, no reading shows the first.
