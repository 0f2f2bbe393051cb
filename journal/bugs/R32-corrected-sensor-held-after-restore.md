# R32: after a restore, a gateway holds back a corrected sensor's readings (open)

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** After a backup, a sensor was added at a wrong bus and corrected. After the restore only the corrected model was applied, and its
readings stayed in the spool. A change that was undone and not repeated held back a later sensor too, once the gateway had restarted.

**Cause.** The gateway's table is `[a, "", b]`, and the cluster's `[a, b]`. The client takes the cluster's `b` for the earlier meaning.

**Attempt.** Matching by ID delivered the readings, and failed `test_no_reading_is_sent_as_another_sensor`. A backup from between the mistake and its
correction gives the same two tables, and the readings would then count at the wrong bus. A fix needs each sensor's definition in the protocol and the spool.

**Way around it.** Repeat every model change in its order, as `restore` says.

**Test.** `tests/known_bugs/test_storage_limits.py`, expected to fail.
