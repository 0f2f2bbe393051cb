# A9: `worst` and the priority omitted the on-delay

**Found.** An independent, model-run test of alarms. An overload that began at 152% and continued at 107% was medium,
with a worst value of 107%.

**Cause.** The worst value was kept only for active alarms.

**Fix.** The timers keep the worst sample since the violation began.

**Test.** tests/alarms/test_conditions.py: the test of the worst value and priority.

**Cost.** More memory for each element; not measured.
