# M653: resizing two shunts of one bus was refused

**Found.** An independent, model-run test of model changes. Two switched shunts of a RAW bus grew from 10 and 20 to 20 and 30 Mvar per step.
`model apply` refused the sensor list as outdated.

**Cause.** The test for units that exchange their rows exempted generators with a source ID, but not such shunts.

**Fix.** It exempts both, since their IDs do not depend on their rows.

**Test.** `test_a_shunt_with_a_source_id_may_get_the_former_steps_of_another_at_its_bus` in tests/rollout/test_source_ids.py.
