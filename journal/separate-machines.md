# The first runs on separate one-core machines

All machines are virtual. Their traffic passes through a tunnel that runs on the machine's own core and is not charged
to the process; processors differ by up to a factor of 2, and clocks by up to 109 ms, which freshness is not corrected
for. TLS is on everywhere. Each row is one run.

| Run | Machines | Result |
|---|---|---|
| 4,000 buses, 600 gateways, 200,000 readings/s | 10 servers, 2 for gateways, 1 for clients | Failed: the simulator lagged by 3.7 s, attempts took 0.5 s, and the checker found 148 violations of P5 and P11 |
| Full grid, storm traffic at 5M readings/s, 60 s | 101 servers, 30 two-core machines for gateways, 11 for clients and checks | No violation; p99 877 ms |
| The full storm, 60 s | The same cluster | No violation; 19.9M readings/s; p99 959 ms |

The servers were 72 log nodes in 24 shards, 16 workers, 4 API nodes, 3 etcd members, and 2 each of sequencers, history
and what-if workers, at commit 788ab31 with the first fix to etcd connections. docs/performance.md has the figures.

## What the first run showed

- The wrong guess was that a process at 0.45 cores has room. With 300 gateways the process took 0.30 cores and the
  machine 0.94. One core carries about 150 gateway connections, whatever their rate.
- Late gateways made frames inconsistent, and the estimator iterated without a bound and then published what had not
  settled. That led to its fixed budget of rounds and to the final check of each published value.

## Where the time goes on 101 servers

| Stage, p50 / p99 ms | 5M readings/s | 20M readings/s |
|---|---|---|
| Acknowledgement | 28 / 157 | 39 / 338 |
| Frames | 58 / 112 | 70 / 187 |
| Solve | 162 / 327 | 165 / 355 |
| Store | 90 / 217 | 103 / 295 |
| Commit | 16 / 44 | 21 / 68 |

Four times the readings changed little: the log took 21.1 and 21.7 cores, and workers were 75% idle. Latency follows
the number of messages, not their size. Each worker asks about 19 shards for a frame in every attempt, and exchanges
summaries with all 15 other workers in every round. Both grow with the cluster, so they are the first candidates before
300 workers. Placing a worker's areas on few shards, and passing summaries along the merge tree, are untried.

History queries did not keep up at one a second: the queue filled, and its retries then hit the API's rate limit. The two
history workers used under 0.7 cores, so the wait is probably at the shards, whose scans run at low priority; that was
not confirmed.

Not run: other cluster sizes, the four-hour replay, faults at this size, and 1,000 machines.
