# A6: a failover restarted the on-delays

**Found.** An independent, model-run test of alarms. Of eight overloads of 2.2 s, two to four had no alarm when the
evaluating node was killed.

**Cause.** The timers existed only in one process, for one model.

**Fix.** The timers no longer depend on the list. A node that starts to evaluate, also after a failed commit, replays
the last 7 s. A new model inherits timers and recent operations by key. The last step of a catch-up is at most 0.625 s.
Storing the timers in the head was rejected, because a flood has thousands.

**Test.** tests/alarms/test_service.py and tests/alarms/test_model_changes.py: the tests of the on-delay.

**Cost.** About 15 more samples at each takeover; not measured.
