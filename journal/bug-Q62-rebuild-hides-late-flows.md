# Q62: a rebuilt table hides older late flows

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** After one replica's restart, late flows behind a newer, timely reading did not overrule a report.

**Cause.** A rebuild records timely batches as late ones, and the review sees only the newest late time of all replicas.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_late_evidence.py.
