# A restore lost the last version and drain requests

**Found by** earlier work on the project; it was a documented limit.

**Symptom.** A version that clients had seen could be 404 after `metadata restore`.

**Cause.** Its manifest is logged after the commit, and a drain request was only in the store.

**Fix.** The restore asks the API nodes for their newest manifest, and a log node keeps a copy of its drain request. The
last version is still lost if every API node has restarted too.

**Test.** `tests/versions/test_restore.py`; `tests/log/test_shard_identity.py`,
`test_a_drain_request_outlasts_the_loss_of_its_record`.

**Cost.** None known.
