# X55: a later opening nearby ends the doubt about a refuted status

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** Stuck statuses that flows had refuted became `closed, observed` again.

**Cause,** by reading. `_trace_drop` returns at any later operation, which then counts as the explanation of the ended flow.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_events_after_openings.py.
