# W3: a DC line kept delivering after its sending end was lost

**Found by** an independent, model-run test of what-ifs against pandapower. A parallel AC line stayed at 41 MW, where pandapower has 121 MW
(174%).

**Cause.** The importers made two unrelated generators of the terminals.

**Fix.** The optional model column `dc_line_number` pairs them. A terminal keeps its power and supplies no island by itself. The line stops
if either terminal is lost or de-energized, or if an island cannot balance with it.

**Test.** `test_dc_line_stops_with_its_sending_terminal` in tests/whatif/test_published_grid.py.
`test_matpower_dc_line_stops_with_its_receiving_terminal` covers the other format and direction.

**Cost.** A model with DC lines gets a new hash when it is imported again, and must be: a stored model does not say which generators are
terminals.
