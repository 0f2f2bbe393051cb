# A spare joined two shards

**Found by** an independent, model-run test of the core, and one of the administrator's tools.

**Symptom.** After a restore of the metadata store, a spare that served shard 0 was added to shard 1. Reads of shard 1
then answered 200 with 0 of 350 acknowledged readings.

**Cause.** The restore left the node's record without a shard, and no request named its shard.

**Fix.** A node writes its own shard into its record, a membership overrides the record, and a claim checks the spare's
status. Each connection to a replica names its shard in the HELLO frame, whose name 0.3.0 ignores; the node refuses
every message for another shard. That covers all message types without a field in each.

**Test.** `tests/log/test_shard_identity.py`.

**Cost.** A node's connections for a shard are no longer shared with its other requests to the same log node. Not
measured.
