# J5: the backlog of a 0.3.0 gateway's slow clock was stored as good

**Found.** An independent, model-run test of the clients. With a clock that was always 20 s slow, 5,442 of 7,614 readings
were good, and a past state had -41.3 MW `observed` for -20.8 MW.

**Cause.** Since the fix of [G1](C3-G1-resend-with-wrong-clock.md), the node flags nothing from before a connection,
and a 0.3.0 gateway does not judge its own backlog.

**Fix.** For a Hello without `time_us`, a node remembers from which event time a clock is proven wrong, and by how much,
and tells the other replicas. A later connection with the same error is flagged from that time on. A batch with a right
clock removes the entry.

**No fix.** No node has seen the error before the outage. (a) The clock stepped back at the outage's start, and stamped
the backlog. (b) It stepped back at the end, and the backlog is right. Apart from a step between two batches' times, which
a resend also shows, 0.3.0 sends the same bytes. Flagging both is G1, so both stay good. The entries are in memory, so
the same holds if all three replicas restart during the outage. Upgrading the gateway ends both.

**Test.** tests/ingest/test_clock_verdicts.py, the tests with `send_with_clock`. The report's own test expected a flag on
a reading from before the first proof, which is (b); it is in tests/known_bugs/test_gateway_clocks.py.

**Cost.** One notice between replicas each second while such a clock is wrong; a 0.3.0 replica ignores it.
