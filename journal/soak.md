# The soak

## The problem

No soak had completed: the only one at full size filled its disks after 45 minutes. It was open whether memory, disks and freshness level off, and whether the checker
copes with an hour. Ten cores and 25 GB of a shared virtual machine were available, for the cluster, the simulator and the checker together.

## Fitting the load to ten cores

The grid always had 38,000 buses, 1.4M sensors and 6,000 gateways, with 90 clients. The scenario suggests lowering `readings_per_s`, but CPU follows the number of flushes.

| Run | Flush interval | Other changes, beside 1M readings/s | Outcome |
|---|---|---|---|
| `e70ebad4`, stopped after a minute | 100 ms | | The simulator alone took 6.1 cores |
| `e70ebad4`, 12 minutes | 500 ms | | Saturated: 1.1 versions/s, a p99 of 15 s, and etcd timing out. One violation, of P8: past states were still queued after the run. |
| `9b16bfa2` before a rebase, 12 minutes | 1 s | 2 shards, a version every 400 ms, 0.1 what-ifs and 0.1 history queries a second | No violation; p99 2.2 s |

Both rehearsals had seed 5101, a retention of 360 s and a fault every 60 s. The first showed:

- **The archive of results never shrank** ([S12](life-cycle.md#what-outlives-retention)). It passed 1.2 GiB and kept growing; in the second it levelled at 0.8 to 0.9, with twice the versions.
- **Archiving fell behind,** and sealed readings on the local disks reached 5.5 GiB. The disk budget takes a wait for the CPU for a slow disk, and its floor of 1 MB/s is below the inflow. Ignoring the budget for old segments
  was tried first and dropped: a cluster that gets its first archive would move months of data at full speed. Overdue archiving now gets six times the node's write rate. The second rehearsal held 1.5 GiB,
  but it had less load too, so the floor's own gain is not measured.
- **Every log node read the whole index of answers from etcd** at each step of the horizon, all at the same moment. Only nodes that store blobs do now. Not measured by itself.
- **A history node with a full queue reached 1.84 GiB,** near the limit of 2, and still had 1.2 GiB of private memory two minutes after the last query. Trimming its heap after every excerpt would not lower that peak, and the next query
  would fault the pages in again, so it was left.

## The hour

```sh
gridtwin bench scenarios/soak.toml --seed 5201 --set traffic.readings_per_s=1e6 --set traffic.flush_interval_ms=1000 --set traffic.process_count=4 \
    --set cluster.shard_count=2 --set cluster.version_interval_ms=400 --set clients.what_ifs_per_s=0.1 --set clients.history_queries_per_s=0.1
python benchmarks/sample_soak.py BENCH_PID DATA_DIRECTORY > samples.jsonl    # beside it, for each process and directory
```

One run of `9078a678`, on an unused seed. The hypervisor withheld 0.57 of the machine's 32 cores on average, and other work filled the other 22.
The 36 faults hit log nodes 16 times (three wipes), workers 8, etcd 7, history and what-if nodes 2 each and a sequencer once. None hit an API node.

| Ten minutes | 1 | 2 | 3 | 4 | 5 | 6 | Last over the base; target 1.1 |
|---|---|---|---|---|---|---|---|
| Freshness p99 without the faults' seconds, ms | 1,963 | 1,742 | 1,742 | 3,261 | 1,516 | 1,760 | 0.90 |
| Server memory, GiB | 16.14 | 16.69 | 17.03 | 17.59 | 17.83 | 17.73 | 1.06 |
| Local disks, GiB | 3.19 | 3.39 | 3.37 | 3.70 | 3.39 | 3.47 | 1.02 |
| Archive, GiB | 2.02 | 4.80 | 4.85 | 4.73 | 4.96 | 4.98 | 1.04 |

**No violation of P1 to P11, and no crash.** Of 3.6 billion readings, the 281 million of the last five minutes were read back; the others had expired or were about to. All 8,351 versions and 360 past states were checked,
and all 360 what-ifs got an answer. The longest false value lasted 0.59 s and the longest wrong breaker 3.9 s. Coverage was 99.9%.

It missed the storm's targets, as this load must: freshness was 657 ms at p50 and 2,212 at p99, and 15 of 253,533 samples never showed. The error ratio was 1.96, and the p95 of what-ifs and of history 7.5 s.
The longest version gap was 2.8 s. Of the 20 gaps over 1.5 s, 19 lie between seconds 1,910 and 2,020, most of them away from any fault. The processes got about a core less then, so the host is the suspect; steal was not sampled over time.

The read-back ended 32 s after the run, and history and what-ifs after 56 s. The accuracy checks took until 823 s, against about 250 s in the rehearsals and a timeout of 1,800.

### Memory

Private memory in MiB, at minutes 10, 45 and 57:

| Process | | Cause |
|---|---|---|
| Log node with a scanner | 733, 942, 933 | The scanner's index of breaker reports grows by 5 MiB a minute to its limit of 192 |
| Log node without one | 301, 361, 369 | In three minutes with `tracemalloc`, no Python object grew steadily, but the heap's free space did |
| API node | 234, 340, 340 | One step of 84 MiB, whose cause is unknown |
| History node | 663, 653, 653 | |
| Worker 6 | 673, 729, 729 | About 1.2 MiB for each area that it solves for the first time |

A worker keeps the tables of every area that it has had. A fault of a neighbour therefore adds 20 to 45 MiB once: the second pause of worker 7 added nothing to worker 6. The ceiling is the whole grid, 1.0 GiB, which the first
worker to be ready can reach at the start. No process grew by over 10 MiB from minute 45 to 57, except etcd and an N-1 solver, which both oscillate, and nodes that had restarted. The largest node had 1.26 GiB. Model changes were not part of this run.

### Seen in the logs

Replicas cross the horizon up to seconds apart, so a scrub or a peer's catch-up sometimes finds that a shared object has just been deleted. In the first 26 minutes that gave three `log_object_unreadable` and two `log_fetch_failed`.
The blob segments among them were replaced by the peers' split within 2 s. Nothing is lost, but the warnings look like damage.
