# A node with an empty disk knew no revocations

**Found by** earlier work on the project; it was a known issue ([credentials.md](../credentials.md)).

**Symptom.** With the metadata store lost too, an API node accepted a revoked credential.

**Cause.** A node learned revocations only from its disk and the store.

**Fix.** Before it serves, it asks the API nodes and log nodes, and goes on until two have answered.
`restore --snapshot` also undid revocations that later snapshots of the same backup had. It now takes them from the newest readable one
(`test_an_earlier_snapshot_gets_the_revocations_of_the_newest_intact_one`).

**Remains.** A revocation after the last backup is undone (`tests/known_bugs/test_storage_limits.py`). The backup has the same bytes with and
without it, so a restore could only refuse every credential, which would stop every gateway. A backup after each revocation avoids it.

**Test.** `tests/cluster/test_recovery.py`,
`test_a_node_with_an_empty_disk_learns_the_revocations_without_the_metadata_store`.

**Cost.** A start waits up to 1 s for a silent peer, while its modules load.
