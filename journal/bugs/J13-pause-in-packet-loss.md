# J13: batches that were written to a dead connection stayed good after a pause

**Found.** An independent, model-run test of the gateways. After a machine's pause of 20 s on a link that dropped
packets, 1,120 of 1,120 readings were good, 20 s early. examples/gateway.mjs did the same.

**Cause.** A batch that was sent as good kept that verdict, because a flag would void a stored copy. The gateway could not
tell a lost batch from a lost acknowledgement.

**Fix.** The log can. The Welcome has `stored_until_us`, the end of the gateway's newest claim in the replica's
latest-value table. Both clients judge a batch again if its claim ends later.

**Rejected.** Judging every unacknowledged batch again: it voids readings whose acknowledgement was lost.

**Remainder.** A sent batch keeps its verdict if it has no claim, or if the node cannot state that time: it has not caught
up with a peer in the last second, or rebuilt its table after the gateway's last claim had left the lookback.
The gateway cannot distinguish two histories. (a) The batch is stored, its acknowledgement is lost, and the machine is
paused. (b) The machine is paused, and the batch is lost. A flag is wrong in (a) and required in (b). Only a search of the log
for each such reading would decide it; that has not been tried. The order of batches does not: a node can refuse a claiming
batch and store a later one, and replay uses another connection.

**Test.** tests/ingest/test_clock_evidence.py, `test_a_pause_in_an_outage_flags_what_no_node_has_stored`;
tests/ingest/test_sample_gateway.py, the test with `lost_batch`. The remainder is in tests/known_bugs/test_gateway_clocks.py.

**Cost.** One optional JSON field.
