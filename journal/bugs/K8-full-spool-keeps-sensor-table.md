# K8: a full spool kept the old sensor table in use

**Found.** An independent, model-run test of the clients. After a model change with a full disk, the client sent
corrected sensors under their retired wire indices.

**Cause.** The `OSError` of saving the table ended the handling of the Welcome.

**Fix.** The client adopts the table first, logs a failed write, and repeats it every 5 s and on closing.

**Test.** tests/ingest/test_client.py, `test_a_sensor_table_is_used_although_the_spool_is_full_and_saved_later`.

**Cost.** None.
