# Credentials and TLS

The HMAC tokens described here were those of 0.1.0 to 0.4.0. [A signed registry](signed-registry.md) has replaced them.

## Problem

6,000 gateways reconnect at once, possibly while the metadata store has no quorum. Each must be authenticated
without delaying live readings, and any credential must be revocable without a restart.

## Options (only the last was built)

| Option | Why not |
|---|---|
| A client certificate per gateway | Adds a chain verification to each handshake, needs TLS on loopback, and revocation lists do not reach open connections |
| Random tokens, looked up in the metadata store | No quorum, no ingest |
| Random tokens, with all hashes copied to every node | A node with an empty disk admits nobody until it has a quorum |
| Signed tokens that expire | A gateway that was offline for hours returns with an expired token and a backlog |
| HMAC-signed tokens with a generation, and a table of exceptions | Chosen: 3.7 microseconds per verification, no I/O |

The table holds, for each name that has changed, its latest generation. Nodes with a public listener poll one marker key
each second, list the table when it changes, and save it to disk, so that a restart without a quorum forgets nothing.
Generations only grow, so merging two copies of the table needs no order.

Issuing replaces the earlier credential. Letting both live would allow rotation without a pause, but then demoting an
administrator to viewer would leave the old credential valid. A gateway spools during the pause.

## Handshake cost

On a busy test machine whose OpenSSL configuration prefers P-384, a handshake cost 4 to 5 ms of CPU on each side; with
X25519 it cost 1.2 ms (client) and 0.55 ms (server). Sending neither session tickets nor the authority's certificate
lowered those to 0.9 and 0.4 ms, and public listeners do that. We do not pin the key exchange group: that would override the
host's cryptographic policy, and exclude the post-quantum groups of newer OpenSSL versions.

## Known limits

- A node that has an empty disk *and* no metadata quorum knows no revocations. For a log node this does not matter,
  because it cannot join a shard without the quorum.
- All nodes share one key, so a stolen machine compromises the cluster, and there is no key rotation.
- Whether a connection uses TLS is decided from the text of the host, never from a DNS answer, so that both ends agree.
- etcd's only simple authentication is client certificates, so it uses TLS on loopback too.
