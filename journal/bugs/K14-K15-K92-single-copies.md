# K14, K15, K92: confirmed data that one notification or one disk protected

**Found by** earlier readings of the code. K14 and K92 are shown by tests without real processes.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| K14 | The leader went on committing on a store that had lost a confirmed answer | The write count's notification was not acknowledged | A write is confirmed once every sequencer has acknowledged the count, or a later version exists, or none has been committed for 2.5 s, in which case the sequencers have asked the log |
| K15 | Audit records that retention had deleted from the log went with the only API node's disk | Only API nodes kept files | With retention, the sequencers keep them too. The horizon stands still while no sequencer runs. |
| K92 | After an accepted loss, a restarted API node began an empty alarm list, which also replaced the running nodes' | The list was only in the log and in memory | Each API node saves it every 5 s. A node that finds the log's copy lost waits 15 s for a running node to store it, and then starts from its file. |

**Rejected.** For K14, refusing a write while a sequencer is down, and asking the log before every version. For K15, pinning the records in the log, [as before](../confirmations.md#audit-records);
and the log nodes as keepers, of which there can be hundreds.

**Tests.** `test_a_leader_that_misses_the_notification_of_a_write_notices_its_rollback`, `tests/archive/test_audit_keepers.py` and `test_a_lost_list_outlasts_the_restart_of_an_api_node`.

**Cost.** A stored answer or alarm command takes one more round trip, to the sequencers. While one is down, it waits for the next version, or 2.5 s without versions. With retention, a sequencer polls
the blob shards and the other keepers once a second, and does not archive its audit files. None of this was measured.

**Remains.** K14's third case needs the leader to reach the log within those 2.5 s. A list that starts from a file lacks its last 5 s, or that node's downtime; active conditions are raised again.
