# The cost of node-breaker substations

Continues [topology-processor](topology-processor.md#cost), whose 1.8 times came from one worker's share without searches or events. The first run of `storm_substations.toml` at full size took
3.9 times a worker's CPU time for each version, with a median freshness of 1.9 s. The target is 1.3 times. **It is still missed.** All figures below are from a busy machine, and for 2,400 buses unless stated.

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
while a group waited for its expansion, so p99 freshness missed its target. So did the error ratio, at 8.7 with a median of 1.3; its cause is not known. The storm has not run at full size since these changes.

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
| Solve on the merged buses | The real remedy, with a ninth of the buses; not built |

The full-size storm has not run since. Its what-ifs will queue for longer.

## Import

304,000 nodes from XIIDM take 13.6 to 15.2 s instead of 20.4: ASCII names are encoded in one step, the XML is parsed beside pypowsybl's load, and the child skips pandapower and its runtime's shutdown.
pypowsybl's load alone took 5.0 to 8.0 s, so the ratio is 1.9 to 2.7, against a target of 2. Reading its tables takes pypowsybl 3.4 s of the difference.

## Next steps

1. Expand straight into the sparse image, and skip the groups whose positions and labels are unchanged. That would remove most of the expansion and the encoding.
2. Give areas local indices, so that a rebuild keeps the unchanged ones with their searches. That also ends the false values after a rebuild.
3. Cache reductions and contracted versions in history, and run what-ifs and N-1 on the merged buses of a [study case](study-cases.md).
