# The cost of node-breaker substations

Continues [topology-processor](topology-processor.md#cost), whose 1.8 times came from one worker's share without searches or events. The first run of `storm_substations.toml` at full size took
3.9 times a worker's CPU time for each version, with a median freshness of 1.9 s. The target is 1.3 times. **It is still missed:** a replay at full size takes 1.8 times, and the full storm 2.5.
All figures are from a busy machine. Those before [At full size](#at-full-size) are for 2,400 buses unless stated, and precede the changes described from there on.

## Causes

| Cause | Effect | Now |
|---|---|---|
| Statuses that had not arrived yet expanded 4.5% of the groups at every start, and only a later expansion compacted them | The estimator took 49 ms and the searches 68 ms, against 24 ms and about 24 ms | Missing or doubted statuses expand a group after 8 s, never a single busbar, and idle groups are compacted: 28 and 33 ms |
| A rebuild ran on the event loop, in steps of up to 170 ms | Late versions, about every 8 s | It runs in a thread. At full size, the reduction takes 285 ms instead of 470, since indices come from a table instead of a sort. |
| Each rebuild also prepared the neighbouring workers' areas | Three times the work | Only for a variant that lasts 20 s |
| Every node and switch was encoded | Four times the size | The sparse encoding |
| A contracted version lost its bays' reports | History took them for changes, and estimated 9 of 19 areas again | They are reduced like a frame; a past state took 0.37 s instead of 0.45, against 0.06 s |

## The sparse encoding

| Option | Result |
|---|---|
| Publish the reduced state, and expand it at the reader | The expansion needs the frame and the processor's rules. The console would need a second implementation, and a later release would show an old version differently. |
| Publish only the distinct cells, and a link from every cell to one of them (chosen) | The reader copies and negates. It decodes to the same bits as the dense format, whatever the rules become. The worker still expands. |
| Two buses for each double busbar, so that a split needs no rebuild | More unknowns in every attempt, for a rare event |
| Keep the prepared areas across rebuilds | Their tables hold indices of the whole reduced grid |

[The manual](../docs/versions.md#sparse-encoding) has the format.

| | Bus-branch | Node-breaker, sparse |
|---|---|---|
| A version without events, 4,750 buses | 0.06 MB | 0.06 MB; dense, 0.24 MB |
| A delta in the storm | 55 kB | 89 kB |
| A keyframe | 106 kB | 323 kB |
| Encoding a delta, and a keyframe | 1.7 and 2.7 ms | 6.8 and 22 ms |

## On a cluster

The storm on 2,400 buses, with one worker, on three cores that other work shared, and without what-ifs or past states:

| | Bus-branch | Node-breaker, two seeds |
|---|---|---|
| Worker CPU for each version, with searches | 61 ms | 92 and 103 ms: 1.5 to 1.7 times |
| Violations | 0 | 0 |
| Coverage | 0.998 | 0.980 and 0.985 |
| Good sensors that were flagged, in this and an earlier pair of runs; the target is 1e-3 | 5e-5 | 1.2e-4 and 1.5e-4 |

Both node-breaker runs were starved of CPU for seconds, so their freshness says nothing, and their coverage little. With what-ifs and past states, those took about 10 s, against 5 and 7 s.

On 900 buses, with enough CPU, there was no violation. Coverage was 0.992, median freshness 126 ms, what-ifs took 2.9 s and past states 2.8 s. Two steps appeared only after 1.4 and 2.0 s, probably
while a group waited for its expansion, so p99 freshness missed its target. So did the error ratio, at 8.7 with a median of 1.3; its cause is not known.

No single cause of the CPU time remains. Of the worker's samples, the expansion has 8%, the encoding 8%, rebuilds 9% and the reduction of frames 2%. Searches have 28%, and each rebuild restarts them.

That format was first used for every model with switches. A MATPOWER or pandapower model that is mostly couplers has them too, and release 0.4.0 could run it: on such a cluster, its client
failed on every update, subscription and past state. Those models keep the dense format, at the size that they had.

## A what-if node's memory

In the full-size storm the two what-if nodes used 3.5 and 4.6 GiB, against the 2 GiB of P3. Each ran up to two jobs with four variants each, beside an N-1 child of 1.0 GiB.
Peak resident memory of one process, with 368,321 buses and 427,545 branches:

| Running | GiB |
|---|---|
| Modules and kernels; with the model and a state | 0.28; 0.41 |
| One job without variants | 1.05 to 1.08 |
| One job, and its three variants in turn | 1.38 |
| The same, with the variants at once | 2.23 |
| After a job; after `malloc_trim` | 0.71 to 1.12; 0.57 |

So even one job does not fit beside the child. `whatif/memory.py` derives the concurrency from the model's size. The bus-branch grid of 38,000 buses keeps two jobs with four variants, and its child.

| Option | Result |
|---|---|
| Admit by the measured resident size | A job's peak comes seconds after its admission |
| Let a job wait for the child's share | The child has idle priority, so the wait has no bound |
| Let a job end the child (chosen) | The share runs again, and counts as no failure. Under frequent what-ifs, N-1 does not advance. |
| Solve on the merged buses | The real remedy, with a ninth of the buses; [built later](#studies-on-merged-buses) |

## At full size

`storm_substations.toml`, one run each, on a machine whose 32 cores the storm fills. Profilers ran beside each. The changes under [Rebuilds](#rebuilds), and the last two under [Past states](#past-states), came after these runs.

| Code | Freshness p50 / p99, ms | Versions | A worker computes, ms | What-if p95, s | Past states | Over 2 GiB |
|---|---|---|---|---|---|---|
| `e70ebad` | 1,850 / 3,496 | 67 | 185 | No answer | No answer | An API node |
| Merged studies, and the codec | 1,039 / 2,147 | 99 | 215 | 7.7 | No answer | |
| Alarms and contraction too (`5b6edb1`) | 786 / 2,257 | 112 | 169 | 10.5 | No answer | A history node, 2.05 |
| `storm.toml` on the same code | 239 / 429 | | 68 | 4.3 | p95 1.85 s | |

A replay of 13 s of both storms, with eight workers on one core, an attempt every 300 ms and one rebuild, alternating the two grids attempt by attempt. CPU ms for each worker and version:

| | Bus-branch | Node-breaker before | After |
|---|---|---|---|
| Estimator | 54 to 57 | 67 | 65 |
| Reduction and expansion | | 19 | 19 |
| Old positions, keyframes and deltas | 6 | 21 | 16 |
| Searches and rebuilds | 41 | 91 | 84 |
| Ratio | | 1.97 | 1.77 |
| The same without searches and rebuilds | | 1.78 | 1.57 |

## The codec

The encoder used to visit the cells by column, as the format numbers them, and to compare products of floats. Now a keyframe has a *plan* by row, and a cell that is as expected costs two
comparisons of words. The decoder writes records directly, without the dense image. The format is the same, and 114 deltas decoded to the same bytes.

| 46,000 nodes, ms | Before | After |
|---|---|---|
| A delta | 11.9 | 7.0 |
| A keyframe with its delta | 48 | 43 |
| Decoding a delta | 10.3 | 8.9 |

**Expanding straight into the sparse image was not built.** Stopping the kernel after each stage showed no stage above a fifth: allocating and copying take 4 ms of 13, the search of
each group 2.5, and the labels' rules the rest. Every value changes in every attempt, and labels depend on thresholds of those values, so "unchanged" can be decided only by the rules
themselves. A second implementation for quiet groups would save about 10 ms of 170, at the risk of a wrong label. A faster level of zstandard saves 0.7 ms for 17% more bytes.

## Rebuilds

A busbar split, every 8 s in the storm, makes every worker build the whole reduced grid and its own 38 areas. That is the largest single cost.

| ms | Before | After | Change |
|---|---|---|---|
| The reduction and its estimator | 420 to 470 | 320 to 380 | Fewer passes over 1.5 million sensors |
| Areas | 390 to 460 | 290 to 420 | |
| Search regions | 370 | 50 to 80 | A region takes the pattern of an equal one that still exists, and finds its branches from its buses |
| Adoption, within an attempt | 100 to 120 | 66 | The checkpoints' codecs are built beforehand |

| Not built | Why |
|---|---|
| Keep the unchanged areas, and shift their indices | About ten classes of the estimator hold indices of the whole system, and one that is missed gives wrong values |
| Keep them with their old system | Each generation holds about 100 MB, and a region near the change needs the new one |
| Let a distant worker keep its whole variant | It fails where a group has a tie, since the boundary is renumbered, and for the ranks of angle references. Every version still waits for the worker that rebuilds. |

## Studies on merged buses

`contingency/merging.py` contracts each switch that is known to be closed, and drops each that is known to be open. The storm's 368,321 nodes become 47,607 buses, of which about 8,000 are in silent regions.
Two nodes with equipment keep a switch between them, so a load and a generator keep their own published injections. The topology processor's reduction would not do: it cannot operate a switch, and lists no unknown one.

| | Every node | Merged | Bus-branch |
|---|---|---|---|
| A what-if of 2 steps with 3 variants, CPU s | 15.4 | 1.5 | 0.9 |
| One of 109 steps | 66.6 | 6.3 | 6.5, for one of 162 |
| Its loss, MW | 21,147 | 20,996 | |
| Peak memory, GiB | 1.35 | 0.76 | 0.48 |
| N-1: preparing a run, s; an outage, ms | 5.2; 6.6 | 0.8; 3.8 | 0.5; 4.1 |
| N-1's peak memory, GiB | 1.1 | 0.67 | 0.44 |

On 148 further outages, in AC and DC, of two of pypowsybl's networks and of case57 with and without hand-operated switches, merged and whole results agreed.
An independent, model-run test compared 54 random switching orders of four steps with the code before merging: three layouts of case14, each plain, with rated switches and with two silent substations.
All 216 steps had the same verdict, problems, lost buses, violations and unknown positions, and the same lost load and switched power to one decimal. It used exact states and no cluster.

The first version kept whole every level that a coupler without a switch's kind touches. Their loops of switches then cost a factorization in each step, a third of its time.
Loops of switches whose flows are not reported now get a spanning tree. "Within one branch" of an assumed input now reaches the neighbouring substation, as on a bus-branch grid; before, it ended at the next switch.

## Past states

| CPU s for one | Before | After | Bus-branch |
|---|---|---|---|
| Decoding and contracting five versions, and the reduction | About 2.1 | 1.5 to 1.9 | 0.2 |
| Estimating and expanding | 1.2 | 0.7 to 1.1 | 0.3 to 0.5 |
| Encoding | 0.4 | 0.1 | 0.04 |
| Peak memory, GiB | 1.7 | 1.2 | 0.5 |

Reports are contracted in the kernel, and the answer reuses its base's keyframes. In the storm, 39% of a history node's samples then decoded keyframes and wrote new pages of whole versions, and it passed 2 GiB.
So keyframes are cached across queries, and four of the five versions are decoded six areas at a time, twice. **That has not run in the full storm, and two nodes will hardly answer one query a second.**
Each query needs its own reduction, because 10 to 46 groups have a doubted switch in any version. Contracting those as compact groups would trust their statuses again.

## Alarms

The child that evaluates alarms took 0.9 s for a sample, at an interval of 0.5 s, and the API node passed 2 GiB: both held every name and key as a Python object.
With timers as columns, names derived on demand and cached keyframes, a sample takes 0.23 s, the first 0.6 s instead of 4.2, and the child grows by 270 MB instead of 620.

## Import

`python -m benchmarks.measure_import`: 304,000 nodes from XIIDM and 494,000 sensors, against a process that only imports pypowsybl, without pandapower, loads the file and exits at once.

| | Import, s | pypowsybl, s | Ratio; the target is 2 |
|---|---|---|---|
| At first | 20.4 | 8.6 | 2.4 |
| ASCII names in one step; the XML parsed beside the load; no pandapower and no shutdown in the child | 24.2, on a busier machine | 9.2 | 2.6 |
| Now, four runs | 11.6, 11.9, 12.8, 14.0 | 5.7, 5.9, 6.1, 5.6 | 2.03, 2.01, 2.09, 2.50 |

| Change | Saves, s |
|---|---|
| `np.isin` hashed all bus IDs for three empty tables, twice | 1.5 |
| The child starts before the importer's modules load, and does not load them itself | About 1.5 |
| Names stay bytes; a level is looked up once for adjacent elements; texts are not searched as numbers | About 0.9 |
| A second thread reads the switches | Not separable from the noise |

Half of the remaining difference is pypowsybl's own export of its tables.

## Next steps

1. Give areas local indices, so that a rebuild keeps the unchanged ones with their searches. That also ends the false values after a rebuild.
2. Build a reduction by areas, and reuse the unchanged ones. Past states would gain 0.35 s each.
3. Find why searches take 58 ms instead of 41.
4. List a version's doubted groups from its breakers alone, so that a past state decodes its analog cells once.
