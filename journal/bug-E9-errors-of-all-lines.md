# E9: errors of all line parameters (open)

**Found by** the generated instances and `python -m benchmarks.outside --faults lines_10_percent`.

**State.** Seeds 100 to 111 of that fault have no false value over 1 s and reject no good sensor, but only 98.6% of their values are within
three sigma, and 93.2% in seed 100. Instance 201621 (-370.7 ± 1.4 MW for -379.3, for 2.4 s after five trips) passes after other fixes.

**Tried.** Only this measurement. No fix was attempted, and the level of the errors is still not published.

**Test.** `tests/known_bugs/test_field_faults.py`.
