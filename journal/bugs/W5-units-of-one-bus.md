# W5: units at one bus shared its output by capacity

**Found by** an independent, model-run test of what-ifs against pandapower. A unit at 100 MW, with limits of 95 and 100, was given 20 MW.

**Cause.** The split used only `max_p_mw`, and was not listed as an assumption.

**Fix.** Units start from their schedules and share the deviation by their room in its direction (whatif/units.py). Only regulating units
take the rest of Q. The output is listed as in [W4](W4-generator-beside-load.md).

**Test.** `test_units_of_one_bus_follow_their_schedules` in tests/whatif/test_published_grid.py.

**Cost.** As for W4.
