# Q61: late flows of an earlier model are not reviewed

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** A report said `open`, an unrelated model change followed, and then earlier flows arrived that contradict it. It kept applying.

**Cause.** `_find_contradictions` returns nothing for a time with another model, and that time then counts as reviewed.

**Fix.** The review tests the state in the model of its time, and finds the breaker and the gateway there by key and ID.

**Open.** It misses late flows that reach the old shard after its last pass before their gateway moves (tests/known_bugs/test_crew_reports.py).
Asking the old shard is not enough, because it releases that table after the move; the times would have to be forwarded.

**Test.** tests/telemetry/test_late_evidence.py.

**Cost.** A history node loads the earlier model.

**Closed in 0.5.0**, where [the report's state](../crew-report-state.md) replaces this fix.
