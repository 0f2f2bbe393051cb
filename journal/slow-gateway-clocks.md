# Slow gateway clocks

This is the design of releases 0.2.0 to 0.4.0. Only the Welcome's proof remains; see [clock-proofs.md](clock-proofs.md).

## Problem

A gateway whose clock was an hour slow had its readings stored unflagged. They looked like a replay, and became `observed`
values of an hour ago. Each batch already carried `sent_at_us`, the gateway's clock at transmission, but only a lead was used.

A lead proves a fast clock, because no batch arrives before it is sent. A lag proves nothing: it is also what a paused node, a
suspended connection or a healed partition sees.

## Options

| Option | Why not |
|---|---|
| Flag every batch that lags by over 1 s | After a pause, a node would flag its copies of batches that the gateway had meanwhile stored elsewhere. Flags of one identity are joined, so good readings would become unusable, against P2. |
| The smallest lag over a window, as NTP filters | The decision is needed at the first batch, and a lasting overload defeats any window. |
| Refuse a lagging batch, and judge its resend | A resend has a new batch ID, and looks like the next delayed batch in the socket. |
| A probe message with an answer | Sound, but existing gateways ignore it, so the rule below is needed anyway. |
| **The Welcome as the causal bound** | Chosen |

A batch is sent after its connection's Welcome. A `sent_at_us` over 1 s before the Welcome's cluster time therefore proves a slow
clock, whatever the delays, and the verdict holds until a batch arrives without lag. On an old connection the bound is useless, so
the node asks for a new one by closing the connection: at once if the clock stepped back or lags by over 10 s (the batch would be
stored as replay), and after 30 s of a smaller lag (drift). Closing at every lag of 1 s would add handshakes to an overload.

The flag is 64 (unsynchronized), not the mark 128. The mark exists because a future reading cannot enter the table; a past one can,
and there an unflagged resend inherits the flag. Only event times up to 1 s after `sent_at_us` are flagged: a gateway that
reboots into 1970 still replays a spool that a right clock stamped.

## Limits

The client has since taken over the verdict on its earlier readings; see [S6](bugs/S6-slow-clocks.md).

- A clock that is slow by less than 1 s plus the wait for the connection's first batch is not proven slow.
- Readings that a wrong clock stamped, and that are sent after it was corrected, cannot be told from a replay by the node.
- A clock that is set back writes flagged readings over a period that had good ones. Later versions show that gateway's values in
  that period as unknown where the flagged reading is the newest. Earlier versions keep their answers.
