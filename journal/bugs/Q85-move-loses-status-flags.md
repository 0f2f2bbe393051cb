# Q85: a move lost the flags and conflicts of statuses

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** After a move, a good copy of a flagged status settled a dispute. The test showed the same after a restart.

**Cause.** A logged status had only the good positions.

**Fix.** It also has `void_time_us`: the time of the newest flagged, indeterminate or future reading.

**Test.** `test_a_good_copy_of_a_void_status_changes_no_report`.

**Cost.** A sensor that falls silent after such a reading uses one of its 32 records.

**Rerun.** The original case passed.
