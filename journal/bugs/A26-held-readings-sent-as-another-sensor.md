# A26: after a restore, held readings were stored for another sensor

**Found by** an independent, model-run test of the administrator's tools, as a lead from R32.

**Symptom.** A gateway had spooled readings of a sensor that was then redefined. The restored cluster gave that wire index to another sensor, and
stored the readings for it. That sensor's own readings stayed in the spool.

**Cause.** The entry of a redefined sensor is empty, and the client matched an empty entry with any ID that its table had elsewhere.

**Fix.** The client keeps the ID that each empty entry had, also in the spool's `gateway.json`, and matches only that ID.

**Test.** `test_the_readings_of_an_emptied_wire_index_are_not_sent_as_another_sensor` in `tests/ingest/test_restored_tables.py`.

**Cost.** One more field in `gateway.json`, which earlier releases ignore.

**Remains.** Two definitions of one ID still look alike, and so do the cluster's empty entries. That was R32; see [sensor definitions](../sensor-definitions.md), which replaced this fix.
