# X57: a blackout ends the doubt about a refuted status

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** A doubted status became `closed, observed` once both of its buses were dead.

**Cause,** by reading. `_may_be_stuck` returns False between dead buses, also for an existing doubt.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_events_after_openings.py.
