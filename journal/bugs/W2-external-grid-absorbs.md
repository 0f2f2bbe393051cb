# W2: an external grid could not absorb power

**Found by** an independent, model-run test of what-ifs against pandapower. Losing a load beside 100 MW of generation gave no export on a 60
MVA line, where pandapower has 163%.

**Cause.** Importers give a source a minimum of 0, so local generation was reduced instead, without a trace in the result.

**Fix.** The case treats an unlimited unit at a slack bus as an external grid in both directions. That also mends models that are already
stored. It takes the whole imbalance of its island. Output below a unit's minimum, and curtailed negative loads, count in `curtailed_mw`.

**Rejected or failed.** Sharing by capacity, with 100 GW for the external grid, left case39 0.6 MW from pandapower. An infinite bus holds
the frequency, so other units do not respond at all.

**Test.** `test_external_grid_absorbs_a_surplus` in tests/whatif/test_published_grid.py.
`test_line_outages_off_the_schedule_match_pandapower` compares the line outages of three public cases.

**Cost.** None known.
