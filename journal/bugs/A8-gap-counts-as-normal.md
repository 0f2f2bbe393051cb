# A8: a gap in the versions counted as normal time

**Found.** An independent, model-run test of alarms. An acknowledged overload was closed across a 6.5 s pause of the
sequencer, and returned unacknowledged.

**Cause.** The delays compared as-of times, however far apart the samples were.

**Fix.** A gap of over 1 s restarts the normal time, and adds 0.5 s to an on-delay. Restarting the on-delay too was
rejected: sparse samples would then raise nothing.

**Test.** tests/alarms/test_conditions.py: the tests of a gap.

**Cost.** An alarm that ended during a long interruption gets a later `ended_at`, and its recurrences in that time may
merge with it.
