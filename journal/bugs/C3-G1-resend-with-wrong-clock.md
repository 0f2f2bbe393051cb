# C3, G1: a resend with a wrong clock voided acknowledged readings

**Found.** Independent, model-run tests of the core and of the clients. After a restart with a clock 2 s off, 918 of 918
resent readings were flagged for good.

**Cause.** The node applied its verdict on the clock at transmission to every reading of the batch, and flags of copies
are joined.

**Fix.** The node applies the verdict only to event times that this clock can have stamped since the connection opened
or the clock was last right, and not at all to a batch with `IS_OF_OTHER_CLOCK`. The client divides its clock into
epochs at each step, learns each epoch's error from the Welcome's `time_us` and the monotonic clock, and flags the
readings of a wrong epoch itself. Spool records keep the epoch in header fields that were 0. A slow verdict ends with
the first batch whose lag is less than the proven one.

**Rejected.** Letting the good copy win: a reading stamped 1 h early and resent after the correction would become
`observed`. Sending each epoch's extrapolated time for the node to judge: a lag is no proof on an old connection, while
the client has the round trip of its Welcome.

**Test.** tests/ingest/test_clock_verdicts.py.

**Cost.** One header bit and two optional JSON fields. A gateway that does not judge its own backlog, as 0.3.0 does not,
gets readings from before its connection stored unflagged even if its clock is still wrong; see
[S6](S6-slow-clocks.md). [J1](J1-resend-near-slow-clock.md), [J4](J4-J8-Q3-dated-clock-verdicts.md) and
[J5](J5-old-gateway-backlog.md) correct this fix.
