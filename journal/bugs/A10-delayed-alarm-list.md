# A10: a delayed alarm list was printed as current

**Found.** An independent, model-run test of alarms. `gridtwin alarms list` printed "current" for a response that was 12
s late and lacked a new alarm.

**Cause.** `list_alarms` returned the server's `age_s` and `stale` unchanged.

**Fix.** It adds the time since the request was sent.

**Test.** tests/api/test_client_staleness.py.

**Cost.** None.
