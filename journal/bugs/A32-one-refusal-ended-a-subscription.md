# A32: one address with another key stopped an operator's client

**Found by** an independent, model-run test, as a lead. It was reproduced on two API nodes in one process.

**Symptom.** A 401 from one address ended a subscription, and failed every request that went there first, although another node accepted the credential.
A client keeps the addresses of removed nodes, which another cluster may reuse.

**Cause.** The client took each node's refusal for that of the cluster.

**Fix.** A refused handshake, or a request whose signature the node does not know, raises an error only once every address has refused or failed.
A revocation still ends open subscriptions and requests at once.

**Test.** `tests/api/test_foreign_node.py`.

**Cost.** While a node hangs, a wrong credential is reported after 3 s for a subscription, and after `timeout_s` for a request.
