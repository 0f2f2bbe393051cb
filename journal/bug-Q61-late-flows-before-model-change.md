# Q61: late flows of an earlier model are not reviewed

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** A report said `open`, an unrelated model change followed, and then earlier flows arrived that contradict it. It kept applying.

**Cause.** `_find_contradictions` returns nothing for a time with another model, and that time then counts as reviewed.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_late_evidence.py.
