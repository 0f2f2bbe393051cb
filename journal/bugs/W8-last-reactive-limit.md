# W8: an island's last generator had no reactive limit

**Found by** an independent, model-run test of what-ifs against pandapower. A unit with a limit of 10 Mvar supplied 42.6, and nothing was
lost.

**Cause.** One regulator per island is exempt from limiting, since the power flow needs it, and nothing checked its excess.

**Fix.** An island whose regulators together exceed their upper limits sheds load, as `voltage_collapse`, until they do not. Any unit that
ends beyond a limit, which includes those that cannot absorb enough, is named in a warning: over-voltage protection is not simulated.

**Test.** `test_last_generator_of_an_island_has_a_reactive_limit` in tests/whatif/test_published_grid.py.

**Cost.** A few more power flows in such an island.
