# One order of priority

## Problem

Without history and what-ifs, the storm's p99 freshness was 99 ms lower, although they ran at niceness 6 and 15. Raising the workers instead
starved the log nodes, and needs a privilege.

## Niceness does not protect latency

`experiments/measure_priorities.py`: on four cores, six threads sleep at random and then compute for 0.5 or 5 ms, about 1.9 cores in all. Two more
compute without a pause, at the priority under test. The figures are the live threads' delays in ms (Linux 7.3, one run of 3 s each).

| The two busy processes | 0.5 ms tasks: mean, p99 | 5 ms tasks: mean, p99 | Their own cores |
|---|---|---|---|
| Absent | 0.16, 1.3 | 0.26, 2.2 | |
| Niceness 0 | 0.54, 3.3 | 2.35, 6.1 | 1.99 |
| Niceness 6 | 0.61, 3.3 | 2.27, 5.9 | 1.99 |
| Niceness 15 | 0.66, 3.4 | 2.87, 7.5 | 1.99 |
| `SCHED_BATCH`, niceness 19 | 0.51, 3.2 | 2.64, 7.2 | 1.99 |
| The same with a slice of 10 ms | 0.44, 3.2 | 3.05, 7.4 | 2.0 |
| **`SCHED_IDLE`** | **0.12, 1.4** | **0.41, 3.4** | 1.3 |

At any niceness the busy processes kept two whole cores, and the live threads queued on the other two: a waking thread looks for an idle core, and a core
with a niced thread is not idle. I expected a long slice to let every live thread preempt; it lowered only the short tasks' median. A core with
only `SCHED_IDLE` threads does count as idle. The price is that those threads got 1.3 of the 2.1 spare cores.

## Starvation

`SCHED_IDLE` has 0.3% of a busy core, so a saturated machine would answer no history query. An unprivileged thread cannot leave the policy.

| Option | Verdict |
|---|---|
| Always idle | Right for compaction, for which nobody waits |
| Idle if the host has more cores than log nodes and workers | Disables it on small machines, where it gains most |
| The parent restarts a starved child at a higher priority | Seconds of imports, just when the CPU is short |
| Two threads; each call chooses by the last second's spare time (`experiments/idle_thread.patch`) | Built, and **withdrawn** |
| **Niceness 6 for all interactive work** | Chosen. Each thread keeps a fifth of a busy core. |

The two threads passed every test, and then answered no history query or what-if in a storm whose host withheld 3 to 8 of 32 cores; one run violated P8 that way. I had counted time on niced threads
as spare, so that the work would not disqualify itself. But on a full machine niced threads still get their share, which then looked spare and sent the next call back to the idle
thread. And a call that starves cannot be moved. Counting only idle time would select the idle policy only when live threads find idle cores anyway.

So interactive work costs the live path its cores when the machine is full, and the remedy is to need fewer. With `LimitNICE`, a parent could switch a starving child back
at once; that is untried.

## The disk

`ionice` is set too, but only BFQ and mq-deadline honour it, and mq-deadline only its classes. Most NVMe and virtual disks have no scheduler. Replay and scrubbing
run inside the log nodes, and are paced by [their budget](disk-budget.md) instead.
