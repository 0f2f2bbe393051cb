# Clients follow membership

## Problem

After two replicas were drained and the third was killed, gateways could not reconnect. They learned replicas only in a Welcome,
kept them in memory, and replaced their configured addresses with them, which also took them away from a proxy.

## Decisions

- A node announces each change on open connections. The list is saved beside the spool. The Welcome also names spares and another
  shard, for a gateway that was offline while all of its replicas left.
- The Welcome names the node's own address. If the gateway dialled another, it keeps to its configured addresses.
- Other addresses are tried only after 5 s of failure, beside the primary attempts, and one pass in 8 to 15 s. The first version
  tried them after one failed round. With a single proxy address that is one refused connection, so a restarting proxy was bypassed.
- With one address, a switch opens a new connection. The first version reused its standby, which is keyed by address; behind a
  load balancer with two failing replicas it alternated between those two for ever. The test found that.
- API nodes name each other in a response header, which also reaches WebSocket handshakes. Polling would add a task to each client.

| TLS under a proxy's name | Result |
|---|---|
| Skip the name check when the authority is the cluster's own | Built first. It needs no setup, but gives up a tested property, and does nothing for browsers or gateways in other languages. |
| **`public_hosts` in every certificate** | Chosen. One setting, and `credentials issue --address` refuses a name that is not in it. |

A gateway that has never connected knows only its profile, so `credentials issue` writes the present replicas.
