# W9: a synchronous condenser kept an island energized

**Found by** an independent, model-run test of what-ifs against pandapower. The load was shed, but its three buses were listed as an
energized island.

**Cause.** Any unit with a voltage setpoint counted as a source.

**Fix.** A source needs active capacity and is no DC terminal. If the version shows an island running without such a unit, its regulating
units count, since the version is the evidence.

**Test.** `test_condenser_does_not_supply_an_island` in tests/whatif/test_published_grid.py.

**Cost.** None known.
