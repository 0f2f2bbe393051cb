# Why the storm collapsed on a slow machine

## Problem

While the host withheld CPU, `storm.toml` on 0.4.0 went to a p50 of 4 s and 65% coverage. A slower machine may make versions later, but must not
make them emptier, or add to its own delay. All figures are single runs on a virtual machine with 32 hardware threads. *Wait* is the
seconds for which its CPUs waited for the host during a run of about 110 s. The evidence came from the sequencer's debug log, the reasons of
unknown flows in each version, and `/proc/PID/schedstat` of each process, second by second.

There were four causes. Two were not in the product.

## 1. The host, on a fresh machine

The first runs on a fresh machine had waits of 280 and 540 s. After 96 GiB of its memory had been written once, the next two had 9 and 18 s.
The storm fills the page cache at 300 MB/s, and the host probably maps each page at its first use. Later runs still varied from 9 to 177 s.

## 2. The simulator fell behind

The guess was that the servers could not keep up. But in every collapse the gateways' arrival delay rose to 3.4 s and stayed there, while
acknowledgements took 42 ms at p50: that is the simulator's `MAX_LAG_US`, beyond which it skips flushes. A gateway process's main thread
needs 0.75 of a core, and on the full machine it waited for one 20% of the time. Skipped flushes are sequence gaps, so breakers became unknown,
every area searched, and the workers took the CPU that the simulator lacked.

| Seed 7301 | Wait | Gateway thread waits | Skipped flushes | p50 / p99, ms | Worker cores | Worst version's missing values |
|---|---|---|---|---|---|---|
| Equal priority | 18 | | | 1,242 / never | 4.9 | 32% |
| Equal priority | 74 | 20% | 450,000 | 2,493 / never | 5.5 | 42% |
| Gateways at niceness -10 | 13 | 6% | 0 | 698 / 1,103 | 3.6 | 0.8% |

Real gateways have their own processors, so a gateway process now raises its priority while it sends. The traffic is the same. **This gain is
not the product's**, so comparisons give it to both releases. Lowering the servers' priority instead would need no privilege, but would
starve the clusters of tests that run beside other work.

Gateways that really are 3.4 s late still lose values. The extra lag stays limited to 1.5 s, since a wrong position must not show for 5 s.

## 3. The deadline took a slow machine for a failed worker

An attempt was abandoned after four times the median duration, and the worker at the end of the chain of waits lost its areas. Its neighbours
started them cold, so the next attempt was slower, and only finished attempts entered the median. With a wait of 540 s that happened 10 times
in 45 s: 23 versions, no version for 15.7 s, and 29 violations.

Heartbeats now count a worker's steps, and say whether it is busy. A late attempt continues while a worker advances or over half are busy, and
the last worker then gets as long again as the others needed. A stuck worker or a lost message stops all the others within one attempt, so the
simulated failovers still take under 1 s. The timeout also covers twice the longest of the last four attempts. No worker lost its areas for
lateness in the 12 full-size storms since, the worst of which had a wait of 177 s. The 540 s were not repeated.

- A longer fixed timeout would have slowed every failover.
- A fixed allowance after the last step failed in the simulation when all workers took 4 to 6 s: their spread was longer than it.

## 4. Overdue searches withhold values

Searches get the workers' idle time. One that has not ended by the next of such slow versions is overdue, and its area withholds the
surroundings of steps (`not_converged`). `storm_core_limit.toml` confines the servers to 12 cores from 10 to 25 s:

| Seed 7301, no violation in any | Wait | Attempt in the limit, s | Worst version's missing values | Coverage | Recovery, s |
|---|---|---|---|---|---|
| With 3 | 9 | 0.6 to 1.0 | 2.2% | | none by 15 |
| With 2 and 3 | 10 | 0.8 to 1.3 | 4.6% | | 12 |
| Also history and what-ifs at `SCHED_IDLE`; not kept | 177 | 0.5 to 0.6 | 0.8% | | none by 15 |
| With 2, 3 and a cheaper test of steady breakers | 53 | 1.0 to 1.3 | 7.9% | | 12 |
| Also a pause that grows with the attempts | 69 | 0.9 to 1.1 | 7.6% | 96.4% | none by 15 |

- **The recovery misses its 10 s.** Attempts fall from 1.0 to about 0.55 s within 5 s, but took 0.35 s before the limit. The storm without a limit
  also slows as it goes on (seed 7302: 0.28 s at 5 s, 0.55 s at 30 s), with workers waiting for a core 30% of the time. The first three rows compare
  with the first 10 s, and the others with the 5 s before the limit.
- **The pause** between attempts was 50 ms while searches are behind, in which a starved worker finishes none. It now grows by half of an attempt's
  excess over 0.4 s. The mean share of `not_converged` flows from 9 to 30 s went from 3.9 to 2.6%, which one run each does not establish.
- **`SCHED_IDLE`** halved the attempts in the limit, but history queries then timed out (p95 4 to 10 s otherwise). It shows where the next gain is:
  niceness alone lets background work take over 2 cores.
- **Deleting the rule for overdue searches** raised `field_pegase` from 71 to 96% coverage in a replay, but exposed a wrong breaker for 11 s and a false value
  for 8.5 s. It was left. Keeping it for positions alone was not tried.
- The test of steady breakers skips `void_doubted_reports` for ends that nothing can doubt. It saved 5 of a worker's 80 ms per attempt on 0.4.0.

## Against 0.4.0

Single runs, at the commits of the time, with the gateways' priority raised in both. They are too few to compare freshness.

| Release, scenario, seed | Wait | p50 / p99, ms | Cores: all; log, workers, etcd, API, history, what-if | Coverage, % | What-if / history p95, s | Violations |
|---|---|---|---|---|---|---|
| 0.4.0, `storm`, 7303 | 51 | 826 / 2,923 | 16.0; 8.1, 3.3, 1.3, 0.8, 0.9, 1.5 | 99.4 | 17 / 4.3 | 0 |
| 0.5.0, `storm`, 7303 | 9 | 748 / 1,400 | 17.3; 8.4, 3.8, 1.4, 0.9, 1.1, 1.5 | 99.8 | 29 / 4.2 | 0 |
| 0.5.0, `storm`, 7302 | 13 | 677 / 1,501 | 17.1; 8.4, 3.7, 1.4, 0.9, 1.1, 1.5 | 99.8 | 23 / 3.9 | 0 |
| 0.5.0, `storm`, 7301 | 6 | 488 / 1,008 | 17.5; 8.1, 4.5, 1.4, 0.8, 1.0, 1.6 | 99.6 | 21 / 2.8 | 0 |
| 0.5.0, `storm_poisson`, 7302 | 6 | 691 / 1,182 | 16.4; 8.0, 3.4, 1.4, 0.8, 1.3, 1.5 | 99.7 | timeout / 4.4 | **1** |
| 0.5.0, `field_pegase`, 2201 | 0 | 979 / never | 6.0; 1.5, 4.0, none, 0.1, 0.3, 0.0 | **68.8** | none / 2.5 | **22** |

`storm_poisson` showed 495.2 ± 1.2 MW for 487.9 at bus index 15501, for 3.7 s from 14.1 s. `field_pegase` published 158 versions, with a wrong position for 10.7 s
(cb-14006f, after 24.3 s), a false reactive injection for 3.3 s, and inferred voltages that the reference does not determine. [Their causes](benchmark-violations.md) were traced later.

## The release's comparison

Three alternating pairs with new seeds, 0.4.0 (`0a40d80`) first, then 0.5.0 (`72fe5d7`), without debug logs. A script set the gateway processes of both to niceness -10, and
96 GiB of memory had been written once. The last row is the final code, on another machine. [Performance](../docs/performance.md#the-storm) has the other measures.

| Release, seed | Wait | Skipped flushes | Attempt p50, ms | Cores: all | Log | Workers | etcd | API | History | What-if | Simulator |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0, 8101 | 724 | 1,509,672 | 1,074 | 15.55 | 6.46 | 4.85 | 1.27 | 0.87 | 0.93 | 1.00 | 9.9 |
| 0.5.0, 8101 | 120 | 0 | 701 | 15.87 | 8.15 | 2.95 | 1.35 | 0.87 | 1.03 | 1.37 | 8.9 |
| 0.4.0, 8102 | 94 | 0 | 516 | 15.59 | 8.15 | 2.71 | 1.25 | 0.67 | 1.18 | 1.51 | 9.6 |
| 0.5.0, 8102 | 2 | 0 | 360 | 17.15 | 8.21 | 3.75 | 1.37 | 0.86 | 1.27 | 1.56 | 8.2 |
| 0.4.0, 8103 | 1 | 0 | 259 | 16.87 | 8.10 | 4.55 | 1.17 | 0.73 | 0.93 | 1.26 | 8.9 |
| 0.5.0, 8103 | 2 | 0 | 298 | 17.54 | 8.46 | 4.11 | 1.42 | 0.84 | 1.14 | 1.43 | 8.2 |
| `9ad4361`, 8103 | 268 | 222,024 | 901 | 17.47 | 8.59 | 4.55 | 1.44 | 0.87 | 0.83 | 1.02 | 10.4 |

**What the mechanisms cost.** Only the pair with seed 8103 is undisturbed, and no mechanism was switched off by itself, so the causes below are guesses.

- **Cores: 0.67 more, or 4%.** Log nodes take 0.35 more, etcd 0.25, history 0.22, what-ifs 0.17 and API nodes 0.11; workers take 0.45 less. etcd is the most consistent:
  1.35 to 1.44 cores in all four runs of 0.5.0, against 1.17 to 1.27, although 0.5.0 published fewer versions in that pair.
- **The workers did not get cheaper.** They made 171 versions instead of 198, so their CPU for each is 4% higher. The median attempt took 15% longer, and its solve stage 206 ms instead of 157.
- **Freshness:** p50 went from 539 to 584 ms, about the 39 ms by which an attempt grew, and p99 from 1,242 to 913 ms. One pair establishes neither: 0.5.0's other undisturbed run had 763 and 1,319.
- **Coverage** went from 99.79 to 99.49%, and the longest false value from 0.44 s to none. Memory rose by 1.0 GiB.
- **What-ifs got worse.** 0.4.0 answered all 23, with a p95 of 25 s; 0.5.0 left 4 unanswered, and 3 in its other undisturbed run. The likely cause is the
  [fourth cascade](unit-statuses.md#cost), which costs about 50% more CPU for each job, while what-ifs got 14% more.
- The disturbed runs do not show that 0.5.0 withstands a slow host better, since their waits differ sixfold. Writing the memory once did not prevent a wait of 724 s in the machine's first storm.

**The final code collapsed on the second machine**: 43 versions, 82% coverage and a p50 of 5.8 s, without a violation. The simulator was 3.4 s late and skipped flushes, as in cause 2,
despite its priority. That machine was slower beyond what its wait shows: installing and compiling took 232 s instead of 124, and in `field_pegase`, with a wait of 3 s, the log nodes took 2.9 cores instead
of the earlier 1.5. That run published 94 versions instead of 158, with 51% coverage instead of 69. But the status latch and the check of unproven outages also changed after `72fe5d7`, and the two commits
never ran on one machine, so **a regression is not excluded**. Alternate them next. `storm_poisson` did not run on the final code.

**The estimator's changes after 72fe5d7 do not explain the last collapse.** A replay of the first 8 s of `storm.toml --seed 8103`, at 2 million readings a second and a version
every 300 ms, gave the same unknown values, searches' rounds and step delays at 72fe5d7 and c674c5e. An attempt took 674 and 704 ms of CPU for the whole grid, in one
simultaneous pair on a busy machine. That leaves the host, or the changes to ingest; the two commits have not alternated on a cluster.

## Later: what was left of it

A tenth of the storm on 4 cores, with the servers confined for 15 s, and the reason of every unknown value recorded. The machine was busy, so the times say little.

| Servers' load and cores | Worst version's missing values | What was missing, and what lingered |
|---|---|---|
| 2.6 on 2 | 1.5% | A few pockets that had not converged. Attempts were paced 75% of the time, until 11 s after the limit, and false steps kept them back to back. |
| 2.1 on 1 | 35 to 40% | For the first 5 s, **half or more of the areas had no frame**. Later, acknowledgements took 8 to 17 s, and 10 to 20% of the values lacked evidence. |

- **The frames' timeout took a slow machine for a lost shard.** It was a fixed 0.55 s. A shard now gets three times as long as the others have needed in this attempt or the previous one, up to 3 s;
  while none of several has answered, the version would be empty, and the worker waits. A shard that hangs alone still costs one version 0.55 s.
- **The pacing and the false steps** are in [the tail of steps](tail-of-steps.md).
- **A longer lag was rejected.** Following gateways that are 3 s late would turn the missing evidence into a delay. But a gateway that flushes every 2 s would then look punctual,
  and its bus could show as energized for over 5 s. Readings that the log has not stored for 1.5 s are absent, and the version says so.

With these changes, `storm_core_limit.toml` at full size (`553eb282`, one run on a quiet machine) lacked at most **0.09% of a version's values, and recovered in 7 s**, with no violation. Its p99 was 2.0 s.
