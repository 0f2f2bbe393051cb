# A2: a blackout at a bus without a modelled load had no alarm

**Found.** An independent, model-run test of alarms. A bus lost a metered 25 MW without an alarm, and a model with 0 MW
there ended the alarm of a bus that was still dead.

**Cause.** The model's `is_zero_injection` masked the condition, and a masked bus counted as normal.

**Fix.** A bus also counts as loaded once an injection has been estimated there, until that has been 0 for 60 s. Only an
energized bus is normal. The memory is rebuilt from 7 s of versions at a failover, so it is lost if the injection was
unknown for all of them.

**Test.** tests/alarms/test_conditions.py: the tests of a dead bus and of a model without the load.

**Cost.** One more pass over the buses for each sample; not measured.
