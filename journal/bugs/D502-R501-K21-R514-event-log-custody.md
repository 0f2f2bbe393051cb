# D502, R501, K21, R514, R507, R508: a timer ended the custody of device events

**Found.** An independent, model-run test (D502) and design review. With the cluster down and the spool's disk full, the gateway kept acknowledging
a lib60870 device. A restart lost 53 of 60 events of one sensor, and all five breaker operations.

**Cause.** The event log released its records after 3 s, without knowing where their readings were. Its ring overwrote unreleased records, and it had no checksums.
Its sync shared the default thread pool, and nobody watched its task.

**Fix.**
- A client states the time up to which each flush is answered or spooled (`find_durable_until_s`). The service notes how many events every client had flushed at a time, and
  releases them once all clients are durable up to it. While the spool fails, one centre's acknowledgement suffices.
- A full log refuses events before they are acknowledged, and no link is dialled until it has room.
- Each record has its number, the released count and a checksum, so the records also replace a damaged header. A file of 0.5.0 gets checksums when it is opened.
- A failed sync fails every device with unsynced events, because the kernel reports the error once. The sync has its own thread. All tasks are in one task group.
- The gateways of a process share 1 GiB for unspooled readings; 250 could hold 16 GiB. The log of any gateway of the point list is found, not only that of the first.

**Rejected.** Disconnecting at the first failed spool write, as the docs said. The log is preallocated and holds a million events, while a device's queue overflows silently.

**Tests.** tests/connectors/test_event_log.py; in test_service.py, `test_events_outlast_a_full_spool_an_unreachable_cluster_and_a_restart` and `test_the_failure_of_a_task_ends_the_service`.
On real processes, 0 of 60 events are missing after SIGTERM and after SIGKILL.

**Cost.** A start reads the whole 67 MB file. The format keeps its size, and 0.5.0 can still read it. With `sync_events = false` a power loss still loses events (the rest of K21).
With ten devices and 300,000 events a second, one run each acknowledged 571,000 events per CPU second, against 541,000 for 0.5.0: no cost that a busy machine can show.
