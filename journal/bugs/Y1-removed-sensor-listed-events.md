# Y1: a removed status sensor went on producing breaker events

**Found.** An independent, model-run test of history and model changes. A faulty contact that had been removed from the
sensor list produced 6 events for a breaker that stayed closed. A replaced gateway that stayed connected produced a false
reclose and a false trip every 9 s.

**Cause.** The fix of O5 mapped retired keys to their breaker without a time limit.

**Fix.** The history node derives from the activations when the model lacked each sensor on its gateway, and the scanners
ignore the reports of those intervals. A gateway's claims confirm nothing across such an interval.

**Rejected.** Limiting each key to the models that had it. A moved gateway reports under its old key until it reconnects,
so all keys with one sensor ID, gateway ID and breaker count together.

**Test.** tests/history/test_events_after_model_changes.py, and the tests of retirements in
tests/history/test_breaker_events.py.

**Cost.** A history node loads, once, each model that was in force from 24 hours before a range to its end; not measured.
A scanner of an earlier release ignores the intervals.
