# Z4: a job did not warn of a trip of a line without status sensors

**Found by** an independent, model-run test of the what-if fixes. The job said 0 MW; after that trip the same request lost 80.

**Cause.** The warning compared only breakers with a sensor.

**Fix.** It compares every branch end, and names the branch where there is no sensor.

**Test.** `test_a_line_without_status_sensors_that_has_tripped_is_listed` in tests/whatif/test_worker.py.

**Cost.** None known.
