# A suspected loss of three spooled readings (open, not reproduced)

**Found.** An independent, model-run test of the gateways, once, at 4d82294. A gateway's clock was 7.9 s fast. Three
successive readings of the one sensor that was checked were missing from `/v1/readings` after an outage, a clean `close` and
a replay. They were pending when the link came up for 0.2 s, just after two log nodes had restarted. The run kept neither its
data nor the gateway's log, so it is unknown whether they were acknowledged or rejected.

**Attempts.** A review found no cause in the client, the node's validation, deferral, admission and acknowledgement,
compaction, the scan and its pages, or the test's harness. The log's replication and recovery were not part of it. On the
present code, 12 gateways repeated the history 96 times, with the replay, under 13 kills and pauses of log nodes: none of
161,091 readings was missing. The original random test, for 90 s, lost none either; its seed does not repeat its schedule.

**Lead.** The three were the spool's first batches with readings. At their size, they fill the first two round trips of a replay.
