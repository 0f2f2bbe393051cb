# U11: alarm summaries were untrue

**Found by** an independent, model-run test of the console in a browser. Unknown members counted as active, a group had its first member's
priority, and an active alarm sorted below ended ones.

**Cause.** Summaries were taken from the first member, or ignored `is_unknown` and the shelf.

**Fix.** A group counts unknown members separately and has its highest priority. Active alarms come before ended ones, and the all-clear
names the shelf.

**Test.** `test_alarm_summaries_describe_their_members` in tests/console/test_truthfulness.py.

**Cost.** None known.
