# X32: a load that stops behind parallel branches rejects their statuses

**Found.** An independent, model-run test of the estimator fixes.
There were four false `breaker_conflict` alarms, and after 14 s the live bus was unknown.

**Cause.** By reading, `_trace_drop` follows the idle parallel branch back to the supply. Since 1732422 that also happens across ties.

**Open.** No fix has been tried. Undoing 1732422 would leave the bug within an area, and bring back X13.

**Test.** tests/known_bugs/test_dead_busbars.py.
