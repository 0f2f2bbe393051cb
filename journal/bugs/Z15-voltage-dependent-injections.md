# Z15: SVCs, extended wards and voltage-dependent loads had constant power in a what-if

**Found by** an independent, model-run test of the what-if fixes. After a line's loss an SVC holds 1.005 pu in pandapower; the what-if
reported a violation at 0.887 pu. A constant-impedance load was shed by 25 MW, although it settles at 0.897 pu.

**Cause.** The importers added all three to the load of their bus, and the stored model had no voltage dependence. STATCOMs, VSCs and the
`type` of power-grid-model's loads and generators had the same fault.

**Fix.** The model has two optional tables and a generator column, which are not stored when empty, so other models keep their hashes. The
Newton solver adds each bus's change from its published power, and the derivative of that. A regulating compensator is a generator
without active power, whose limits follow V². Where only such units regulate, the generators at a reactive limit balance the active power.

**Failed attempts.** An unlimited condenser for each element hid undervoltages, and gave an extended ward 5.9 Mvar for 9.4. At first, an
extended ward's empty impedance part took half of a load that had no schedule.

**Left.** A model that an earlier release stored lacks the data until its file is applied again. A converter keeps its active power,
and an external grid holds its bus's voltage, whatever power-grid-model's `sk`.

**Test.** tests/whatif/test_voltage_response.py compares the flows with both libraries', within 0.1 MW and Mvar.

**Cost.** Two evaluations of the response in each Newton iteration, only in models that have one; not timed. A new import of such a
file has another hash.
