# J34: after small backward steps, a mistimed late reading is good

**Found by** an independent, model-run test of the gateway fixes. After three steps of -0.9 s in an outage, one to three late readings
were good, 1.8 or 2.7 s early. The second fix of J21 caused it, and was kept: before it, 48 of 48 correct readings were flagged for good.

**Cause.** The clock has shown that time more than once, and `backdate_stamp` takes the first occurrence.

**Open.** No fix has been tried. A reading from before the steps, reported at the same moment, is the same call. Flagging the repeated
times would withhold both; it must spare any that may already be stored as good.

**Test.** tests/known_bugs/test_gateway_clocks.py.
