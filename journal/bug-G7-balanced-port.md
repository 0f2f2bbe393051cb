# G7: one paused node behind a balanced port stopped clients for 30 s

**Found.** An independent, model-run test of the clients. Behind a round-robin port, gateways had no acknowledgement for
30 s, and `OperatorClient` no update for 19 s.

**Cause.** Each client allowed one attempt, request or socket for each address, and a paused node's kernel accepts
connections.

**Fix.** With a single address, a gateway runs up to three handshakes, staggered from 0.25 s. If the cluster announces
more API nodes than the client has addresses, a request is resent on another connection after 1, 3 and 7 s, and a
subscription opens up to four more sockets, one for each second without a version. Before any announcement, only GET
requests are resent.

**Test.** tests/ingest/test_client.py and tests/api/test_client_failover.py, the two tests with `behind_one_port`.

**Cost.** Behind a load balancer, a request that takes over 1 s runs more than once.
