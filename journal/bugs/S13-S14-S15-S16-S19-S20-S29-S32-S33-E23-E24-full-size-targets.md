# S13-S16-S19-S20-S29-S32-S33-E23-E24: full-size runs miss targets of time and memory

**Found by** earlier benchmarks. The storm misses its freshness (E23). Faults (S15), model changes (S14, E24), replay (S16), bursts of
what-ifs (S32), overload (S20) and upgrades (S33) delay versions further; history queries can time out (S29); memory grows under faults and
model changes (S13, S19).

**Cause.** docs/performance.md and docs/scaling.md have what is known. The causes of S19 and S32 are not.

**State.** Open; no speed work was done. [S17](S17-abandoned-scans.md), [L2](L2-scan-queue.md) and
[K4](K4-replay-fills-narrow-uplink.md) removed causes of starvation and growth. Only the storm was measured again.

**Test.** tests/known_bugs/test_full_size.py, which runs only on request, because it needs an idle machine with 32 cores. Its cases have not
been run as tests. That of S33 restarts all workers together, as an upgrade does, but within one release.

**Memory on a small grid.** A 50-minute run on 600 buses had 20,000 readings a second, retention of 10 minutes, 30 node faults, ten model changes and
about 9,000 abandoned requests. Of another person's 1,105 reads, only one, to a node that was down, failed. The servers' memory by sixth was 5.53, 5.89, 5.99,
5.98, 6.00 and 5.85 GiB. A history node grew by 60 MiB for 18 minutes, and then by 8 MiB. The busy what-if node grew by 0.6 MiB a minute to the end; its cache of
versions is the suspected cause (Z39). At 7 requests a second, such a node grew by 55 MiB in 14 minutes, more slowly towards the end.
With its caches cut from 32 MiB and 4,096 jobs to 1 MiB and 128, it grew by 4 MiB over 975 jobs with model changes. A small leak is not excluded.
The checker reported one violation, of P13, because it asked for a version that retention had deleted.
It still makes every request, and now accepts status 410 only for data that may have expired (`tests/rollout/test_checker_retention.py`).

**Memory from fault to fault.** On 9,000 buses, four rounds of a paused worker, a killed log node, a killed worker and a paused API node took 200 s. After the first round, no worker, log node,
API node or sequencer grew by over 12 MiB, apart from the replica that fills its scanner's ring of 192 MiB. History nodes grew by 28 and 56 MiB, in a few jumps. Full size was not run.

With ten model changes on that grid, the API and log nodes grew by 50 to 80 MiB during the first three and then stayed level, and the workers did not grow.

**Both together** (`experiments/log_shard/memory.toml`): 9,500 buses, 37 faults and eight model changes in 300 s. After the second change, log nodes stayed between 390 and 500 MiB, workers between 480 and 780, sequencers under
162, and the what-if node between 440 and 520. A scanner rose from 350 to 560 MiB, as it collected its six layouts, and an API node's children rose to 780 as they started. No node grew from fault to fault. The run shared four cores with
tests, so history queries timed out, which the checker counted against P8.

**Scanners that stood in.** In `faults.toml` at full size, with TLS, the log nodes grew by 2.5 GiB a minute in the second half of the run. At an eighth of that size, the nodes' own memory levelled off within 30 s of
their faults, but one cut of 3 s left a second scanner, of 275 MiB, for the rest of the run. Eight more scanners would explain the full-size figure; that is a guess. An idle scanner now ends after 10 s instead of 60.

**Full size.** In [an hour with 36 faults](../soak.md#memory), memory rose by 6% and levelled off. That run had no model change, no TLS and a light load.
