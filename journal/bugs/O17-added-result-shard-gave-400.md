# An added result shard gave valid requests the status 400

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** Nodes that had not restarted yet answered "shard=1 does not exist".

**Cause.** An unknown shard counted as invalid input.

**Fix.** It is a retry signal, on which clients switch to another node.

**Test.** `tests/log/test_shard_identity.py`, `test_a_shard_that_this_node_does_not_know_yet_gives_a_retry_signal`.

**Cost.** Such a node still cannot read the new shard until it restarts.
