# K3: without a flush interval, every start needed the cluster

**Found.** An independent, model-run test of the clients. A second start in an outage blocked for 30 s and raised.

**Cause.** That mode never requested the sensor table, whose absence marks a first start.

**Fix.** With a spool it requests and saves the table. By reading, `submit_encoded` also claimed the interval of a
refused batch, and took a structured memoryview's rows for bytes; both are fixed.

**Test.** tests/ingest/test_client.py, `test_only_the_first_start_without_a_flush_interval_needs_the_cluster` and
`test_a_refused_encoded_batch_is_a_gap_unless_it_is_submitted_again`.

**Cost.** The first start after the upgrade needs the cluster once more.
