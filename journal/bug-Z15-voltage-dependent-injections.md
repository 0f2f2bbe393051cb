# Z15: SVCs, extended wards and voltage-dependent loads have constant power in a what-if (open)

**Found by** an independent, model-run test of the what-if fixes. After a line's loss an SVC holds 1.005 pu in pandapower; the what-if
reported a violation at 0.887 pu. A constant-impedance load was shed by 25 MW, although it settles at 0.897 pu.

**Cause.** The pandapower importer adds all three to the load of their bus, and the stored model has no voltage dependence.

**Attempt.** A model with an unlimited condenser at the element's bus, on the readings of the true network. For an SVC the remaining line had
pandapower's 8.6 Mvar instead of 61.7. For an extended ward it had 5.9 Mvar against 9.4, since the source is behind an impedance. This was
not adopted: without the SVC's limits, which are susceptances, it would hide real undervoltages, and it does nothing for loads. A fix needs
new columns in the stored model, and terms for them in the Newton solver.

**Mitigation.** Every result's `assumptions` and docs/what-if.md say that these elements have constant power.

**Test.** `test_an_injection_follows_its_voltage` in tests/known_bugs/test_what_if_limits.py, expected to fail.
