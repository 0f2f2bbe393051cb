# U7: the diagram hid uncertainty

**Found by** an independent, model-run test of the console in a browser. It drew -2.61 ± 3 MW between two unknown breakers as a plain value
on a solid line.

**Cause.** The diagram printed neither sigmas nor the critical flag, and dashed a line only for unknown flows.

**Fix.** Values have their sigma and †. A line with an unknown breaker is dashed, unless it is overloaded.

**Test.** `test_line_between_unknown_breakers_is_dashed_and_its_panel_agrees_with_itself` and
`test_values_have_their_sigma_and_its_precision_in_the_diagram_and_the_inspector` in tests/console/test_truthfulness.py.

**Cost.** Bays are 22% wider.
