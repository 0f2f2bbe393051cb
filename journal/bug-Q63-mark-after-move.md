# Q63: a mark after a move is missing in earlier states

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** A replay after a gateway's move overruled a report, but a past state from before the move still applied it.

**Cause.** The statuses are copied to the old key, but the mark is not, and a past state reads only 16 s of statuses.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_late_evidence.py.
