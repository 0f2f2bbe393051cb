# G18: examples/gateway.mjs kept its first sensor table and left its proxy

**Found by** an independent, model-run comparison of the documents with the code. After a model change it refused the new sensors until a
restart, and behind a proxy it dialled only the nodes' own addresses after its first connection.

**Cause.** It sent no `sensor_table_hash`, and ignored `address` in the Welcome.

**Fix.** It sends the hash and takes each new table. Behind a proxy it tries the given address first.

**Test.** The last two tests of tests/ingest/test_sample_gateway.py.

**Cost.** None.
