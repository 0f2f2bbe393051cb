# W4: losing a generator lowered the import

**Found by** an independent, model-run test of what-ifs against pandapower. With a load 60 MW above its schedule at its bus, a 20 MW unit
was given -40 MW.

**Cause.** Generation was the injection plus the scheduled load, and the limits were widened to fit.

**Fix.** whatif/units.py keeps the load at its schedule only as far as the units' limits allow. Negative generation refutes the load's
schedule, and the units are then at theirs. A lost unit whose output is assumed is listed in `assumed_outputs` with its range, and the
variants take both ends of that range.

**Rejected or failed.** Clipping alone gives the unit 0 MW, so that losing it changes nothing. Dividing the deviation in proportion to the
schedules does nearly the same.

**Test.** `test_generator_beside_a_load_off_its_schedule_stays_within_its_limits` in tests/whatif/test_published_grid.py.

**Cost.** Such jobs run two variants, so up to three times as long; not measured.
