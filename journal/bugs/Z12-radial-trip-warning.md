# Z12: a job did not warn of the trip of a radial feeder without status sensors

**Found by** an independent, model-run test of the what-if fixes.
The job said 90 MW; after the trip the same request lost 30.

**Cause.** Z4's fix ignored every assumed end, including those that are assumed open beside a de-energized bus.

**Fix.** A branch that conducted in the job and now borders a de-energized bus is named. Its breakers are not, since either may be the open one.

**Test.** `test_a_feeder_without_status_sensors_is_listed_when_its_bus_is_de_energized` in tests/whatif/test_worker.py. It marks the bus as
de-energized itself: a first version used the offline estimate alone, which leaves that bus unknown, and failed with the fix too.

**Cost.** None known.
