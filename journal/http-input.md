# What a node parses before it refuses (N202)

## Problem

Every limit of the API applied inside a handler, but aiohttp parses input in `data_received`, before and after any handler.
It also keeps parsing a refused body for 10 s, so that the client can finish its upload and read the response. Twenty connections
without a credential that sent chunks of one byte made every subscriber stale. The same held for a signed-in person's chunks, and
for WebSocket pings, which aiohttp answers inside one `receive` call, where neither the message limit nor the CPU share sees them.

## Options

| Option | Result |
|---|---|
| Close the socket at the refusal | Not built. With unread input the kernel sends a reset, and a client that writes its body first never reads the 401. It also leaves the input before the refusal unbounded. |
| Refuse chunked bodies | Not built. It breaks streaming clients, and leaves pipelining, headers and frames. |
| A limit on bytes | Not built. The cost of a byte varies about a thousandfold with the framing. |
| Parse slices of 1 KiB, and charge their measured CPU time to the person, or to the address before that. After a refusal, discard the input unparsed. | Fixed the anonymous load only; see the table. |
| The same, with a fixed charge for each line, and pings counted as messages | Fixed the chunks. 200 sockets could still send one slice per second each, below the message limit: 4.42 s. |
| The same, with a limit of 10 pings per second | Chosen |

The first build failed because most of a chunk's cost is not the parser's: aiohttp's reader resumes the parser for each chunk that it
consumes, in the handler's task. A client's debt is capped at 1 s, or a flood of new connections, each of which parses its first slice at once, would
block its address long after its end.

The newest version's greatest age for another person's subscription, in seconds: the whole cluster with two API nodes on one core, 10 s, one run each.
Without a load it was 0.23 to 0.27.

| Load on each node | 0.4.0 | Measured time only | Chosen |
|---|---|---|---|
| 20 anonymous uploads in chunks of one byte | 10.14 | 0.44 | 0.25 |
| The same from an operator | 10.19 | 1.24 | 0.26 |
| 200 sockets that send pings | 2.82 | 4.96 | 0.87 |
| 200 connections that pipeline `/healthz` | 0.95 | 0.95 | 1.11 |
| 20 oversize bodies | 0.97 | 0.41 | 0.5 |

## Cost and limits

Pipelined health checks are no better than before: their cost is in the handler, whose limit is 1,000 per second for each address.

A 401 now costs its client a new connection. An address's anonymous connections share 5% of a core, so beside a flood from the same proxy a request
whose head exceeds 1 KiB waits up to 1 s for each further KiB. TLS handshakes are bounded only by the rate of accepted connections, as before.
