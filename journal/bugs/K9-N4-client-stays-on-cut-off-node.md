# K9, N4: a client stayed on an API node that was cut off from the log

**Found.** Independent, model-run tests of the clients and of the core. Every update was stale for as long as the cut
lasted, while the other node was current.

**Cause.** Only silence and age made the client try another node.

**Fix.** Stale areas also start a trial, and of two nodes the one with fewer is kept. After a response with stale areas,
the next request goes to the next node. `/readyz` is unchanged: an outage of one shard must not take every API node out
of a load balancer.

**Test.** tests/api/test_client_failover.py, `test_a_client_leaves_a_node_that_cannot_confirm_any_shard`.

**Cost.** While an area is stale on every node, a subscription uses a second node for 0.5 s in every 8 s.
