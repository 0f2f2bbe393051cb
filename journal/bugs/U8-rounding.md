# U8: rounding contradicted the printed sigma

**Found by** an independent, model-run test of the console in a browser. 8.51% read as 9 ± 0.07%.

**Cause.** The number of digits depended only on the unit.

**Fix.** A value with a sigma has at least that sigma's first digit, in the inspector, lists, alarms, diagrams and trends. Three older tests
expected whole percentages, and now accept digits.

**Test.** `test_values_have_their_sigma_and_its_precision_in_the_diagram_and_the_inspector` in tests/console/test_truthfulness.py.

**Cost.** None known.
