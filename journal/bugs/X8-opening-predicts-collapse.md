# X8: opening one end of a long line predicted a collapse

**Found by** an independent, model-run test of what-ifs against pandapower. 103 MW were lost on the CIGRE HV benchmark, which pandapower
solves.

**Cause.** Newton's method diverged from the base voltages, and a second start was tried only after a closing.

**Fix.** It is tried after any actions. Later steps still count divergence as a collapse (E22): the library needs a quarter of a second at
38,000 buses even where it converges, and long cascades collapse many times.

**Test.** `test_an_opening_with_a_power_flow_solution_loses_no_load` in tests/whatif/test_steady_states.py.

**Cost.** One run of the library in a job whose first step diverges; not measured.
