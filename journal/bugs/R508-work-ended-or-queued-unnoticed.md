# R508, R507, R513: work ended or queued unnoticed

**Found by** a design review: R507 with a script, the others by reading.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| R508 | An exception in the sequencer's start of attempts stopped all versions, without a failover or a log line. Heartbeats, crew reports, reads of checkpoints and forwarding could end likewise. | Nothing awaited these tasks | `runtime/tasks.py` logs the exception and ends the node | `test_a_failed_task_or_thread_ends_its_node` |
| R507 | With five busy threads, a healthy child was ended as hung; epochs and revocations waited too | Long and urgent work shared a pool of five threads on one core | Each child has its own thread, and a node's pool has more threads than all long work can hold | `test_a_job_does_not_wait_for_the_default_thread_pool` |
| R513 | A child that could not start ended its node | The start was outside the handler | It fails only its job, with a retry signal | `test_a_child_that_cannot_start_fails_only_its_job` |

**Rejected** for R507: a second pool for long work. Each of about 100 calls would have to be classified, and any of them can hang on a disk or an archive.

**Remains.** Forwarding that meets a lasting error, other than an unavailable shard, logs it and counts as finished. The copier of a partner's model has its own child runner.

**Cost.** An exception that recurs now restarts its node each time. Up to 64 threads, started on demand.
