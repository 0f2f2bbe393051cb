# Z17: units of one bus had a reactive reserve that does not exist

**Found by** an independent, model-run test of the what-if fixes.
Units of -70 to 5 and 0 to 55 Mvar supplied about 80 Mvar, which hid an undervoltage.

**Cause.** A node's Q was shared in proportion to the widths of the ranges, without their offsets. One unit was then beyond its limit in the
base case, which widened that limit.

**Fix.** The units of a node are at equal fractions of their ranges, so none passes a limit before their sum does.

**Test.** `test_units_of_one_bus_supply_at_most_the_sum_of_their_reactive_limits` in tests/whatif/test_generator_states.py.

**Cost.** None known.
