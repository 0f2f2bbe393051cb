# One runner for child processes

## The problem

The renderer, the history scanner and the compactor each had their own child process, framing and error transport. The first two gave a hung child 120 s (A28), during which a single
API node's alarm list was stale. The compactor had no timeout, so a hung child ended that node's compaction for good.

## What tells a hung child

A short timeout cannot: a whole-grid export takes seconds, and children run at low priority, so a busy machine can withhold the CPU from a healthy one for longer.

| Signal | Why not, or why |
|---|---|
| A heartbeat thread in the child | It keeps beating beside a deadlocked thread, and stops during a long call that holds the GIL |
| CPU time alone | A starved child uses none, and its successor would first spend seconds on imports |
| **The scheduler's state of every thread, and CPU time** | Chosen. A starved child is runnable, and one on a slow disk is in uninterruptible sleep. A stopped or deadlocked one is neither, and uses under 30 ms in 3 s. |

The parent samples twice a second, and only while a job has taken longer than that. It counts samples instead of time, so a paused machine kills no child. A wait for S3 looks like a deadlock,
so a scanner with such an archive keeps the long timeout unless it is stopped. An endless loop still takes the job's whole timeout.

## The transport

A socket pair replaces the pipes, because `MSG_WAITALL` reads a reply in one system call without the GIL; a buffered pipe takes the GIL again for every 64 KiB. The renderer no longer
forks the API node to start its child. Neither effect was measured. `tests/runtime/test_jobs.py` has sleeping, stopped, crashing, busy and endless children.
