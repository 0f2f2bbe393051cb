# U12: a trip and its reclose showed one time

**Found by** an independent, model-run test of the console in a browser. Only the reclose's time was shown, so the order of trips could not
be read.

**Cause.** A group with exact times printed its last.

**Fix.** It prints its first and its last.

**Test.** `test_trip_and_reclose_show_both_times` in tests/console/test_truthfulness.py.

**Cost.** None known.
