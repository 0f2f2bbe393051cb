# J34: after small backward steps, a mistimed late reading is good

**Found by** an independent, model-run test of the gateway fixes. After three steps of -0.9 s in an outage, one to three late readings
were good, 1.8 or 2.7 s early. The second fix of J21 caused it, and was kept: before it, 48 of 48 correct readings were flagged for good.

**Cause.** The clock had shown that time more than once, and `backdate_stamp` took the first occurrence.

**Fix.** A late reading is judged at every occurrence before its report, and flagged if the clock was wrong at any. A time that was
acknowledged as good before the report stays good. A batch that was sent as good no longer clears the flag of such a reading when it is sent again.

**Failed attempt.** The first fix spared every time that was acknowledged at transmission. On a cluster, five rapid steps still left 4 or 5
mistimed readings good, because the backlog's earlier batches had been acknowledged by then.

**Test.** tests/ingest/test_clock_offsets.py, the tests with `repeat`.

**Cost.** A correct reading with a repeated time is the same call, so it is flagged too if it is reported over 1 s late and after the
steps. That concerns at most the last second before them.
