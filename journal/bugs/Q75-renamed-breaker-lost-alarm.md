# Q75: a breaker lost its alarm with its first status sensor

**Found by** an independent, model-run test of the core.

**Symptom.** A model change removed one of two status sensors. The shelved `breaker_conflict` ended, and a new one was raised without the shelving.

**Cause.** An alarm's key has the breaker's ID, which is that of its first status sensor.

**Fix.** Across a model change, breakers are matched by branch and side. A listed alarm keeps its key and gets the new `element_id`, by which later
evaluators find it. Keys of branch and side were rejected, because an evaluator of 0.3.0 would end those alarms during a rolling upgrade.

**Test.** `test_a_breaker_keeps_its_alarm_when_its_first_status_sensor_gets_another_id`.

**Cost.** A key can contain a breaker's earlier ID.
