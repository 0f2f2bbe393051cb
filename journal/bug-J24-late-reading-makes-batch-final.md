# J24: one late reading keeps its batch good after a pause

**Found.** An independent, model-run test of the gateway fixes.
Of 2,520 readings that were 20 s early, 882 were stored as good.

**Cause.** `create_record` spools such a batch with a final verdict.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_clock_spool.py.
