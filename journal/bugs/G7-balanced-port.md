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

**Follow-up.** A later test of the clients noted that this multiplied the load of every slow request. Probes now use new
connections, and so reach every node. While all succeed, the first resend waits 8 s. The test is
`test_a_slow_request_behind_one_port_runs_once_while_every_node_is_ready`.

**Cost.** Behind a load balancer, a request runs more than once if it takes over 8 s, or over 1 s while a node is not
ready. If the balancer removes a hung node before a probe reaches it, a request to that node waits 8 s.
