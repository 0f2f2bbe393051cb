# U13: history controls showed another time or mode than the view

**Found by** an independent, model-run test of the console in a browser. A step left As known now, the time box kept an old time, steps
drifted, a day's trend had two equal labels, and the what-if mode reverted.

**Cause.** Controls kept their own state, and steps started from the version's as-of time, which precedes the requested one.

**Fix.** Steps start from the requested time and keep the mode. The box follows the view, a trend has a date, and the what-if mode is in the
store. **Still open:** a value that only the past estimate lacks turns unknown without being listed as revised. Listing it would blame late
readings for it; the cause is H11.

**Test.** `test_history_controls_follow_the_view` and `test_what_if_keeps_its_mode_and_its_wait_can_be_stopped` in
tests/console/test_truthfulness.py.

**Cost.** None known.
