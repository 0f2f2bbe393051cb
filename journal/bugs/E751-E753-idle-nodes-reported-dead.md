# E751 to E753: idle nodes that are reported dead stopped orders and N-1, and raised an alarm

**Found by** an independent, model-run review of [T3's fix](T3-X31-outage-on-one-report.md), on a cluster with three node-breaker substations. The code before that fix had none of them.

**Symptoms.** Since that fix, each earth, each node between open switches and each tripped short line is `reported_dead`.

- E751: an order or what-if that only touched such nodes, such as removing an earth, had `cannot_answer`. A longer order earthed a line that may be live, and passed.
- E752: they were unchecked buses of each N-1 run, so a model with one earthing switch could never be `secure`.
- E753: they counted towards `unknown_region`. One isolated line raised it in a small area.

**Cause.** These consumers took `reported_dead` for a failed gateway, which was its only cause before.

**Fix.** `find_idle_buses` selects the reported dead islands without an injection or an unknown position. One wrong status there changes no flow beyond a line's charging, so studies
take them as de-energized. A step that connects an earth to reported dead buses warns. The alarm ignores reported dead nodes without a load whose injection is known; exact zeros withhold it.

**Rejected.** Ignoring every reported dead bus would let N-1 be `secure` without a load that may be live, or without a failed gateway's substation.

**Test.** `tests/contingency/test_idle_nodes.py`, and `test_idle_nodes_that_are_reported_dead_are_no_unknown_region` in `tests/alarms/test_conditions.py`.
