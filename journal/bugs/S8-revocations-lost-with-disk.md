# A node with an empty disk knew no revocations

**Found by** earlier work on the project; it was a known issue ([credentials.md](../credentials.md)).

**Symptom.** With the metadata store lost too, an API node accepted a revoked credential.

**Cause.** A node learned revocations only from its disk and the store.

**Fix.** Before it serves, it asks the API nodes and log nodes, and goes on until two have answered.

A revocation after the last backup was undone by a restore until 0.5.0; see [the signed registry](../signed-registry.md) and `tests/access/test_restore.py`.

**Test.** `tests/cluster/test_recovery.py`,
`test_a_node_with_an_empty_disk_learns_the_revocations_without_the_metadata_store`.

**Cost.** A start waits up to 1 s for a silent peer, while its modules load.
