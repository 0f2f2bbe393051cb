# A restore lost the last version and drain requests

**Found by** earlier work on the project; it was a documented limit.

**Symptom.** A version that clients had seen could be 404 after `metadata restore`.

**Cause.** Its manifest is logged after the commit, and a drain request was only in the store.

**Fix.** The restore asks the API nodes for their newest manifest, and a log node keeps a copy of its drain request.
The sequencer announces a version only once its manifest is in the log. An API node that reads an unannounced head waits 50 ms, and then
syncs the manifest to `served-manifest.json` before it serves the version. The restore gets that file's manifest too.

0.5.0 replaced that file by a write to the log; see [confirmations](../confirmations.md). The rest describes 0.4.0.

**Attempt.** Logging the manifest before its commit passed the case in `tests/known_bugs/test_storage_limits.py`, and was dropped. The log would
then hold manifests whose commit has failed. Two sequencers can log the same number, and a restore could give a version other content than clients saw.
Refusing an unlogged head was rejected, because the latest version would be unreadable while the whole log is down. For the same reason,
a node whose disk refuses the file logs `manifest_not_saved` and serves the version.

**Rerun.** On a cluster, the log nodes were paused just before a commit, and a client read that version. Every node was then killed, and the store erased.
After the restore, the version answered 404 without the fix, and had its content with it.

**Test.** `tests/versions/test_restore.py`; `tests/cluster/test_unlogged_version.py`; `tests/log/test_shard_identity.py`,
`test_a_drain_request_outlasts_the_loss_of_its_record`.

**Cost.** Each version reaches clients one write to the log later. An API node that is cut off from the sequencer adds 50 ms and one sync to each new head.
