# R35: a confirmed revocation was lost with the metadata store

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** The store lost its disk just after `credentials revoke`. After `metadata restore`, the credential worked.

**Cause.** The command returned after its write to the store, up to a second before any node had polled it.

**Fix.** `revoke` and `issue` wait until two log or API nodes have the record. If they do not within 10 s, the change stays in the store, and
the command warns.

**Test.** `tests/cluster/test_revocation_copies.py`.

**Cost.** Each command waits for the nodes' next poll, usually up to a second.
