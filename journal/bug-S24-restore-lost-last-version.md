# A restore lost the last version and drain requests

**Found by** earlier work on the project; it was a documented limit.

**Symptom.** A version that clients had seen could be 404 after `metadata restore`.

**Cause.** Its manifest is logged after the commit, and a drain request was only in the store.

**Fix.** The restore asks the API nodes for their newest manifest, and a log node keeps a copy of its drain request. The
last version is still lost if every API node has restarted too.

**Attempt.** Logging the manifest before its commit passed the case in `tests/known_bugs/test_storage_limits.py`, and was dropped. The log would
then hold manifests whose commit has failed. Two sequencers can log the same number, and a restore could give a version other content than clients saw.
The remaining option, not tried, is to serve a head only once it is logged, which delays every version by a write to the log.

**Test.** `tests/versions/test_restore.py`; `tests/log/test_shard_identity.py`,
`test_a_drain_request_outlasts_the_loss_of_its_record`.

**Cost.** None known.
