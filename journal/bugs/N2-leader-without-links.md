# N2: a leader that could not reach the workers never yielded

**Found by** an independent, model-run check of the core under link faults. No version appeared during a 20 s cut in one direction.

**Cause.** A leader counted as stalled only if it heard no worker, or a commit was late.

**Fix.** Heartbeats name the worker's newest generation. A leader whose failed generation no worker has received yields to the standby. Its
count of failures outlives its term, so that deadlines keep growing if both sequencers fail.

**Rejected or failed.** Yielding after any three failures would also change leaders throughout an outage of the log, or an overload.

**Test.** `test_the_standby_replaces_a_leader_whose_requests_reach_no_worker` in tests/versions/test_partial_partitions.py.

**Cost.** One optional field in heartbeats. This failover takes two failed attempts, which is longer than the target of 1 s.
