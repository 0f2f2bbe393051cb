# S32, K46: a burst of what-ifs delayed versions, and lost jobs

- **Found by:** the benchmark, in `what_if_burst.toml`.
- **How it showed:** p99 freshness rose from 291 to 726 ms, and 20 of 90 jobs had no result.
- **Cause:** Each repetition of a submission without a version started another job, until the queues were full. Probes, polls and retries overloaded the API nodes and etcd, and the jobs took the cores that the live path's bursts need.
- **Fix:** The client names the version and shares its probes. An API node admits requests in batches that share their reads. A worker with a backlog uses only spare CPU. [The journal](../what-if-bursts.md) has the runs and the options.
- **Tests:** `tests/whatif/test_bursts.py`, `test_throttle.py`, and the last two in `test_worker.py`.
- **Cost:** One more request before a submission on the latest version. An API node admits 8 submissions a second instead of 20. On a full machine a backlog runs on half a core of each node, and holds continuous N-1 back for up to 3 minutes.
