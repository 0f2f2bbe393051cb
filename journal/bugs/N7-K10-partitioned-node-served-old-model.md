# A partitioned API node served the previous model as the latest

**Found by** an independent, model-run test of the core, and one of the clients.

**Symptom.** `/v1/model` gave the old model with 200, and an added sensor was 404.

**Cause.** The node used the newest version that it had seen.

**Fix.** It reads the head. While that fails, it uses its newest version only if every sequencer confirms it, so that
stored readings stay readable. That first refused readings while the sequencers were down too, which
`test_no_reading_of_an_added_sensor_is_rejected_or_omitted` showed. Readings and checksums therefore also accept the
node's model if every log node has the same one.

**Test.** `tests/api/test_latest_model.py`; `tests/cluster/test_rollback.py`,
`test_readings_stay_readable_while_the_store_is_down`.

**Cost.** One shared read of the head for these requests. They fail while both the store and a sequencer are down; readings only if
a log node is down too.
