# E9: errors of all line parameters (open)

**Found by** the generated instances and `python -m benchmarks.outside --faults lines_10_percent`.

**State.** Seeds 100 to 111 of that fault have no false value over 1 s and reject no good sensor, but only 98.6% of their values are within
three sigma. Instance 201621 shows -370.7 ± 1.4 MW for -379.3 for 2.4 s, from five simultaneous trips until their restoration.

**Tried.** Only this measurement. No search of that period has a hypothesis, so the error leaves no large residual. Whether the
impedances, which are fitted to the flows before the trips, or the sensors' deadbands cause it was not determined. No fix was attempted,
and the level of the errors is still not published.

**Test.** `tests/known_bugs/test_field_faults.py`.
