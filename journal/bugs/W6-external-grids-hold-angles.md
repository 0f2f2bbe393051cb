# W6: a tie between two external grids carried nothing

**Found by** an independent, model-run test of what-ifs against pandapower. Closing it gave 0 MW, where pandapower has 47 MW.

**Cause.** External grids were generators with a fixed output, and an island had one angle reference.

**Fix.** In an island with several, each holds the angle that it has in the base case, and its P is free; the Newton solver has a node flag
for that, in both modes. Joining separate ones gives a warning, since their angles are the model's unless they are measured.

**Rejected or failed.** Holding the published angles in the base case too would turn their noise into flows, so the base case is solved from
the injections first.

**Test.** `test_external_grids_hold_their_angles` in tests/whatif/test_published_grid.py.

**Cost.** None known.
