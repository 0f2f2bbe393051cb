# K56: a backlog before a reboot is flagged (open)

A gateway that may be paused, and reboots in an outage, has its backlog since the last clock sample flagged. The aim was to use the evidence after the reboot.

- The wall clock of the new boot proves nothing about the old one. A virtual machine sets it from its host, which hides an earlier pause.
- The new boot's first sample bounds the true end of the old boot from above. The slack is the reboot's duration, which is far over the 1 s that a proof needs.

So a pause of 5 s with a reboot of 20 s leaves the same spool and samples as no pause with a reboot of 25 s. The gateway's own clocks cannot decide it.
A clock that runs through a pause could: the host's, by the virtual RTC or PTP device, or a device's time tags. Neither was built or tested.

A physical machine needs no such proof, but only x86 shows that it is one. `gateway.toml` now has `may_be_paused`, which `GatewayClient` had already.

**Tests.** tests/known_bugs/test_gateway_dating.py; `test_the_configuration_can_state_that_the_machine_is_never_paused`.
