# J12: after a step in an outage and a reboot, the backlog was good at the wrong time

**Found.** An independent, model-run test of the gateways. 1,008 of 1,008 readings were good, 20 s early.

**Cause.** A step started a period without a sample, and after a reboot no later sample applies to it.

**Fix.** A sample refers to the monotonic clock, so it outlasts a step and a restart. The last one of the boot gives the
verdict that the spool records. A later sample of the same boot still replaces that verdict; see
[J14](J14-restart-forgets-samples.md).

**Rejected.** Using that sample as the period's start: it would flag the right readings after each corrected pause.

**No fix.** In an outage that ends with a reboot, (a) the machine is paused for 20 s, or (b) it is not, and reboots 20 s
later. All its clocks stand still, so the spools are equal, and both are good. If the clock then steps 20 s forward, that
is a correction in (a) and an error in (b). The only evidence says error, so both are flagged.

**Test.** tests/ingest/test_clock_evidence.py, `test_a_step_in_an_outage_is_judged_after_a_reboot`. History (a) is in
tests/known_bugs/test_gateway_clocks.py.

**Cost.** One synced write of `clock.json` at a boot's first sample, and whenever the samples have moved by 0.1 s.
