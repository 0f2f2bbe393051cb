# L6: some refused commands left no audit record

**Found.** An independent, model-run test of access control and limits. Oversized and incomplete bodies got 413 and 400
without a record. By reading, so did a foreign `Origin`.

**Cause.** Those checks raised before the audited part of the handler.

**Fix.** An authenticated caller's refusal is recorded, with an empty body.

**Test.** tests/api/test_access.py.

**Cost.** None.
