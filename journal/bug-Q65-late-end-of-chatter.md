# Q65: the late end of chatter settles a dispute

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** After a move, the last reading of a burst of chatter arrived late, and a disputed report applied again. Before the fix of Q32, it was overruled.

**Cause.** `is_unusable` holds only for the logged time, and the new table lacks the burst.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_late_evidence.py.
