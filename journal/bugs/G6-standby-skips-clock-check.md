# G6: a standby connection bypassed the check for a step back

**Found.** An independent, model-run test of the clients. After an earlier failover and a step of -5 s, 40 of 40
readings were stored as good, 5 s early.

**Cause.** After the node's refusal the client adopted a standby, whose Welcome was old and whose node had seen no step.

**Fix.** A step replaces all of the client's connections. The node also refuses a lag on a connection that was idle for
5 s.

**Test.** tests/ingest/test_clock_verdicts.py, `test_a_standby_connection_does_not_hide_a_step_back` and
`test_a_lag_on_an_idle_connection_is_refused`.

**Cost.** A reconnection for each step, and for a delay of over 1 s after an idle period.
