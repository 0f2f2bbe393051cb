# W1: a branch without a status sensor took the model's status

**Found by** an independent, model-run test of what-ifs against pandapower. The what-if sent 40 MW through a line that its version published
as open, and lost nothing where 80 MW were lost; or the reverse.

**Cause.** `build_case` overwrote only ends that have a sensor, and the base offset absorbed the difference.

**Fix.** model/end_statuses.py derives every end's status from the version: a significant flow shows a closed end, the reason `breaker_open`
an open one, and `topology_unknown` leaves it unknown. Unknown ends are listed in `assumed_branch_ends` and varied like unknown breakers. A
de-energized bus is also isolated at ends without a sensor. The MATPOWER export uses the same function.

**Rejected or failed.** Publishing a position for every end would be simpler to read, but changes the stored format and helps no earlier
version. The reason alone is not enough: both ends of a line without charging have `breaker_open` if either is open, so a sensor's opening
would have opened the far end too, and `close_breaker` would have restored nothing.

**Test.** `test_end_without_a_sensor_has_the_published_status` in tests/whatif/test_published_grid.py.

**Cost.** One pass over the branches per job; not measured. One new field in results.
