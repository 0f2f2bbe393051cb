# W12: a relieved overload was listed as new

**Found by** an independent, model-run test of what-ifs against pandapower. A line that fell from 131% to 106% was in `violations`.

**Cause.** A violation counted as existing only within 0.5% of the version's value, on either side.

**Fix.** It is listed only if it is new or worse by that much. Voltages follow the same rule.

**Test.** `test_relieved_overload_is_not_new` in tests/whatif/test_published_grid.py.

**Cost.** None.
