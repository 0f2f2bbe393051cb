# Browser credentials, origins and the audit trail

## Signing in

The demo must print one link, a credential must never reach a log, and the console must fail over to an API node on
another host. None of this was a matter of speed, so nothing was measured.

| Option | Outcome |
|---|---|
| The credential in the query | It reaches proxy logs and the browser's history. Rejected; the link uses the fragment. |
| An `HttpOnly` cookie alone | The browser sends it to one host, so failover needs a shared name or a load balancer |
| Sign in to every node at once | `SameSite=Strict` blocks it between hosts, and a node that is down is missed |
| `localStorage` | Outlives the browser on a shared desk |
| The cookie survives reloads, and `/v1/session` returns the credential to the page (chosen) | Any node accepts it as a bearer token |

The cost is that a script injected into the page could read the credential. Names are rendered only as text nodes, and the
content security policy allows scripts from the page's own origin and connections to the API nodes only.

`SameSite` does not separate ports, and neither do cookies. So every request's `Origin` is checked against the list of API
nodes, a write with a cookie must have an `Origin`, and the cookie's name is derived from the cluster's key.

Reading aiohttp's source showed two ways for a credential to reach the log. It logs the offered WebSocket subprotocols when
none matches, and its parser's errors quote the malformed header. The handshake now refuses first, and protocol errors are
logged by type only.

## Audit trail

| Option | Outcome |
|---|---|
| Log lines | Not durable, and not readable through the API |
| Keys in the metadata store | One what-if every 2 s grows etcd without bound, and no override could be entered without a quorum |
| A synced file per API node, copied to the others (chosen) | Works whenever the request itself can |

The request is recorded before it runs and its status afterwards, so a crash leaves a record without a status instead of an
effect without a record. A node that is down misses the copies of that time and does not catch up; reading merges all nodes.
An override is also in the replicated log, with its author and reason.
