# Z22: a small generator passed its reactive limit fivefold

**Found by** an independent, model-run test of what-ifs. A unit limited to 0.2 Mvar supplied 1.0, which hid a voltage of 0.937 pu.

**Cause.** The tolerance of every reactive limit was 1 Mvar.

**Fix.** It is 1% of the unit's larger finite limit, between twice the solver's tolerance and 1 Mvar. The smallest load that is shed, flow change
that is listed and range of an assumed output had the same fault, and now follow the grid's base.

**Test.** tests/whatif/test_unit_outputs.py, `test_a_reactive_limit_holds_at_any_size_of_unit`.

**Cost.** Units under 100 Mvar reach a limit sooner, which can take another power flow; not timed.
