# J4, J8, Q3: a verdict on a gateway's clock had no date and was never renewed

**Found.** Independent, model-run tests of the clients (J4, J8) and of the core (Q3).

- J4: a clock drifted past 1 s at the end of an outage, and 2,542 of 2,542 readings from while it was exact were flagged.
- J8: after a Welcome that took 6 s, about 40 readings of a clock that was 3 s ahead were stored as good.
- Q3: after the cluster's clock was corrected, right gateways flagged their readings for up to 30 s.
- A lead of the same test: slow readings after a virtual machine's pause were stored as good if the clock was stepped
  before the link returned.

**Cause.** The fix of [G1](C3-G1-resend-with-wrong-clock.md) kept one status for each epoch. Each Welcome overwrote
it for the epoch's whole past, nothing else renewed it, and an undecided one counted as good.

**Fix.** In `GatewayClient` and examples/gateway.mjs alike:

- *Formed.* A sample bounds the cluster clock minus the monotonic clock. A handshake takes up to three, until one
  decides. It fails if the node cannot verify its clock in the last.
- *Dated.* Each batch keeps the monotonic time and the clock's offset of its creation, and the samples before and after.
  If they agree, that is the verdict. A drift of up to 200 ppm is interpolated. So is a right clock's gain, since a
  monotonic clock cannot jump ahead. After any other change, an error in either sample flags the batch.
- *Renewed.* A ClockRequest takes a sample every 10 s, and every second unless the clock is proven right. A verdict
  applies for 15 s without a later sample; after that the node judges alone.
- *Final.* A batch that was sent or spooled as good keeps that verdict, because a flag would void a stored copy. A refusal
  resets it, since the node may have seen a lag that the last sample did not. [J13](J13-pause-in-packet-loss.md) and
  [J14](J14-restart-forgets-samples.md) narrow this rule.

**No fix.** (a) A machine is paused for 2 s at the start of an outage. (b) It is paused at the end. All its clocks stand
still, so both send the same bytes. In (a) the whole backlog is 2 s early, so both get it flagged. A clock that loses
time faster than 200 ppm looks the same. Conversely, a pause of under 200 ppm of the outage (2.9 s in 4 h) looks like a
drift, and is interpolated.

**On an open connection.** A pause of under 10 s went unnoticed until the next sample, up to 10 s later. Now a node that
sees a lag of over 1 s sends a ClockWarning, and both clients take a sample at once. The batches before its result remain:
on a cluster, after a pause of 4 s and 2.2 s of packet loss, 208 of 1,768 mistimed readings were good.
(c) The machine is paused for 2 s, and then stamps and sends a batch. (d) It stamps and sends the batch, and the link
delays it for 2 s. The gateway has read the same clocks, and the node receives the same bytes at the same time. To decide,
the node would have to hold or refuse the batch of (d), and so delay a correct clock's readings whenever its link or the
node is congested. Tests: tests/ingest/test_clock_offsets.py, those with `open_connection`. Cost: one message type, and one
more sample per second while a connection lags.

**Rejected.** Interpolating every change: it stores half of (a) as good. Exempting a final batch from the node's check
with `IS_OF_OTHER_CLOCK`: batches in flight just after a pause would bypass it.

**Test.** tests/ingest/test_clock_periods.py; tests/ingest/test_clock_verdicts.py, the tests with `drift`, `pause`,
`refuses_for_its_lag`, `slow_welcome` and `cluster_clock`; tests/ingest/test_sample_gateway.py. Histories (b) and (c) are in
tests/known_bugs/test_gateway_clocks.py.

**Cost.** Two message types, which a gateway uses only if the Welcome offers them, and one exchange for each gateway
every 10 s. An undecided handshake takes up to two more round trips. A pause in an outage now flags the unsent backlog
even if the clock is stepped right after it.
