# S6: readings of a slow clock were stored as good after its correction

**Found.** A known limit, reproduced by an independent, model-run test of durability: 20 of 20 spooled readings were
stored as good, one hour early.

**Cause.** The node sees only the clock at transmission.

**Fix.** The client judges each epoch itself; see [C3, G1](C3-G1-resend-with-wrong-clock.md). That covers a
correction within a process, a restart within one boot, and a reboot after any Welcome. It does not cover two histories
that send the same bytes: (a) a gateway with a right clock boots offline at 11:00, spools, and reboots; (b) it boots
offline at 12:00 with a clock that says 11:00, spools, and reboots. Neither the spool nor the node has a second clock
for that boot. A drift across 1 s on an open connection also still counts for up to 30 s, or
until the [next ClockWarning](J4-J8-Q3-dated-clock-verdicts.md), about 1 s, if the gateway samples the cluster clock.

**Test.** tests/ingest/test_clock_verdicts.py, `test_a_spooled_reading_is_judged_by_the_clock_that_stamped_it` and
`test_readings_from_an_outage_are_judged_by_each_epoch_of_the_clock`.

**Cost.** A copy of each flagged batch at transmission.
