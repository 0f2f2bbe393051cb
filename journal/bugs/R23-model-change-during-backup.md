# R23: a restored reading belonged to another sensor

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** A model change added a sensor while a backup waited for a paused replica. After the restore and a different change, another
new sensor had that sensor's reading.

**Cause.** The backup had the head from before the change and the entries from after it. The next model reused the wire index.

**Fix.** The backup starts again if the active model differs before and after it counts the entries.

**Test.** `test_a_backup_is_repeated_if_the_model_changes_before_its_entries_are_counted`.

**Cost.** One more read of the metadata in that case.
