# G3: a clock's correction claimed a reboot's outage

**Found.** An independent, model-run test of the clients. After a reboot into 1970, values from before the reboot became
`observed` again: -21.3 MW for -40.8 MW.

**Cause.** After a forward step, the client claimed everything from the old time to the new one, and readers accepted a
claim of any length.

**Fix.** `GatewayClock` compares the clock with the monotonic clock at each report and flush. A step of over 1 s ends
the interval on the old clock and opens a gap. Readers ignore claims of over 16 s, and the node voids a claim that
starts on a clock that it has proven slow. examples/gateway.mjs does the same.

**Test.** tests/ingest/test_client_claims.py, `test_the_correction_of_a_clock_does_not_close_the_gap_of_a_reboot`;
tests/history/test_claims.py.

**Cost.** After a step, positions lack evidence for 3 s, and on-change analog values until the application reports them;
`on_gap` tells it when. Two reads of the monotonic clock for each report; not measured.
