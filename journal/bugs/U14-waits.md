# U14: waits had no way out

**Found by** an independent, model-run test of the console in a browser. A what-if whose worker was paused offered no Cancel for 33 s, and
an export showed nothing.

**Cause.** Cancel needs a job's ID, which the first response supplies.

**Fix.** Every load has Stop waiting, and an export says that it runs.

**Test.** `test_what_if_keeps_its_mode_and_its_wait_can_be_stopped` in tests/console/test_truthfulness.py.

**Cost.** None known.
