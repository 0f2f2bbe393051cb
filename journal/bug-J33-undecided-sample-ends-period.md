# J33: after a restart, an undecided sample ends its period

**Found.** An independent, model-run test of the gateway fixes. After a congested uplink, an outage, a machine's pause of
20 s and a restart, 1,940 of 1,940 readings were good, 20 s early.

**Cause.** An undecided sample sets `period.end`, and the period stays open only in memory. `adopt_stamps` reopens only
periods without an end.

**Open.** No fix has been tried. `clock.json` must record that the period is open, and only the same boot may reopen it.

**Test.** tests/known_bugs/test_gateway_clocks.py.
