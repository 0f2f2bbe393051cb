# Z2: the console ignored the lower bound of a loading

**Found.** An independent, model-run test of alarms and the console. A branch with only MW meters had an overload alarm,
while *Grid* listed no violation. The alarm showed the lower bound as if it were the loading.

**Cause.** A1's fix added lower bounds to the alarms alone. The console derives its violations from the version that it
displays, and read only the loading, which was unknown. It also dropped an alarm's `is_lower_bound`.

**Fix.** The console applies the alarms' rule to the displayed version, in the list, the map and the diagram, and writes
"at least" before a bound. `/v1/model` therefore has `rating_voltage_pu`, and its entity tag has a revision, so that a
browser replaces its cached copy.

A lead of the same test was real too: after any failed shelving, the form adopted the alarm's newest revision, so a retry
could shelve an escalation unseen. It now does so only after it has told the operator of the change.

**Test.** tests/console/test_lower_bounds.py; tests/console/test_truthfulness.py,
`test_retry_of_a_failed_shelving_names_the_revision_that_the_form_opened_with`.

**Cost.** The rule exists in Python and in TypeScript, since past states and what-ifs have no alarms. Time was not measured.
