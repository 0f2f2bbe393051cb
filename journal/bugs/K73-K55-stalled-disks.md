# K73, K55: a stalled disk stalled versions, and flushes waited long after it

**Found.** By the project's own storms: version gaps of 1 to 5 s without a fault, and flushes without a response for 27 s after stalls of 2.5 s.

**Cause.** A replica served frames only from entries that its own disk had synced, and its windows covered 0.7 to 1.4 s. On a file system with a journal, every
event loop also blocked in `utime`. When a shared disk stalled, gateways took it for a failed node, resent their batches to the other replicas, and narrowed their windows until flushes moved to the replay channel.

**Fix.** Committed entries reach the table from memory, and the queue for the disk covers 4 s. The time is set in a thread. A node tells its gateways when only the disks delay them.
On a congested disk the writer's own copy yields to the other two.
[The journal](../stalled-disks.md) has the options and the measurements.

**Tests.** `tests/log/test_stalled_disk.py`, `tests/log/test_write_pacing.py`, `tests/ingest/test_sync_notices.py`, `tests/versions/test_model_use.py`. The log's simulation checks that each delivered entry is on two disks.

**Cost.** Up to 96 MiB of memory for each kind of stream while a disk stalls, instead of 32. A new message to gateways, which earlier clients ignore. On a congested disk, the third copy is up to 2 s late.

**Still open.** Nothing can be shown while a disk that all replicas share stalls. A batch that waits for replay credit still gets no signal of its own.
