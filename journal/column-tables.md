# Column tables, and what else an attempt's CPU time depends on

This entry continues [stage-kernels](stage-kernels.md). The goal was 25 ms of CPU for an attempt on each of 8 workers. **It is missed.**

## Method

`benchmarks.replay.attempts` replayed `storm.toml` (seed 7401) and `normal.toml` (seed 7402) at the as-of times that the sequencer chooses for steps.
`perf record -e cpu-clock` sampled the attempts alone; each sample was assigned to the kernel with the nearest lower address, and to its instruction.
The machine was the same Xeon virtual machine, with a load average of 25 to 75 on 32 hardware threads. One commit took 45 to 60 ms at different times, so only simultaneous runs compare.

All changes together, in simultaneous runs against the commit before them. The later one also has new checks of labels, and huge pages:

| ms, before and after | Mean worker | Slowest worker | Critical path | Searches |
|---|---|---|---|---|
| `storm.toml`, seed 7403 | 47.2, 34.7 | 54.9, 40.3 | 61.5, 46.1 | 16.0, 12.1 |
| `normal.toml`, seed 7402 | 51.6, 40.3 | 59.3, 46.9 | 66.5, 52.2 | 15.4, 9.9 |

An area has 943 quantities, 1,432 rows, 361 branch ends and 35 boundary buses, and 1.5 MB of arrays. Before this work, in one run of 59.4 ms:

| Kernels | Python and NumPy | OpenBLAS | `malloc`, `memset`, `libm` |
|---|---|---|---|
| 36.0, none above 2.6 | 12.6 | 6.6 | 3.9 |

Reading all of an area's arrays before each stage, outside the kernels' time, took only 18% off the kernels. So most of their time was instructions: 32 ns for
each loaded quantity and 26 ns for each cell's history, with a warm cache. A scalar pass in Numba took 1.7 ns for each row in a test, and the same pass in vectors 0.3.

## Columns without changing the kernels' text

`gridtwin/columns.py` stores a table by column. A kernel still writes `table[index].weight`: the row is a value of three words, and a field's access is an address
calculation. Each field has its own tag for LLVM's alias analysis, so no loop needs a test for overlaps at run time. The five tables with one row for each equation are stored so.

| Pass, ms for each worker, scaled to the same speed of `dgemm` | Records | Columns |
|---|---|---|
| Facts and loading | 2.57 | 1.36 |
| Verdicts | 0.89 | 0.43 |
| Weights, and their change | 1.09 | 0.45 |
| Lag terms | 1.04 | 0.62 |
| Labels of buses and branches | 1.42 | 1.00 |
| History of published values | 1.22 | 0.71 |
| A checkpoint's records | 0.84 | 0.41 |
| Tests of the step, of outliers and of critical rows | 1.56 | Under 0.7 |

No label of 1.6 million differed, and no value or sigma in its first six digits. What remains of these passes is mostly the first touch of their columns, at about 8 GB/s.

What kept LLVM from vectorizing a loop, as `-pass-remarks-analysis=loop-vectorize` showed:

- **A sum or a maximum of doubles.** `add_unordered` permits the reordering, and `keep_largest` compares the bits as integers.
- **Two sums in one branching loop,** or a sum beside stores. Separate loops cost little, since the columns are then in the cache.
- **A rare case with a call or a gather.** A vector loop counts the cases, and a scalar one runs only if there are any.
- **An array that is no column,** in a loop that writes columns; `read_item` tags it. An array that is first taken from a struct inside a condition has the same effect.
- **A choice by an argument or a tuple's index.** The lag terms ran in scalars although LLVM reported vector loops, which were the others. Only the samples showed that.

The ends, branches and buses stay records. Their 25 passes take 5.8 ms, but are chains of conditions with gathers, so only the fifth that is cache misses could be saved.

## The other changes

| Change | Gain by itself |
|---|---|
| A worker decides its inner ties, and sends 20 bytes for their ends instead of 96; a struct's address comes from the buffer protocol; stages allocate no headers for their arguments; a frame with the right dtype objects is not converted; with the verdicts and lag terms above | 52.4 to 47.6 ms, not measured apart. The first message of a worker falls from about 75 to 25 kB, by calculation |
| Huge pages, by `MADV_COLLAPSE` of the dense ranges after ten attempts | 44.6 to 42.5 and 39.4 to 37.5 ms in two pairs; searches 5% too. Unlike `malloc`'s option, it keeps the separate mappings that a model change frees |
| [Fewer wakes](#searches-on-clean-data) | A quarter of the searches' CPU on a normal day |
| An exact estimate ends when its *next* step would be below 0.03 sigma | ACTIVSg25k from a flat start: 2 rounds instead of 3, 3.0 to 3.5 times as fast as power-grid-model. It is still within 0.009 sigma of the reference |

A first form of the last one compared the steps of successive rounds. An area that had not been linearized again then seemed not to converge, and some estimates took 4 rounds.
Stages without reference counting passed every test, and failed to compile with an empty cache: Numba lets a callee inherit that option from the caller that compiles it.

## Searches on clean data

A normal day without any fault spent 14 to 18 ms in searches for each worker and attempt. Beside a step, a reading that has hidden a change of under 3 sigma leaves a normalized
residual of 6 to 8, and a search blames a sensor, a load or an impedance. The second search, which should dismiss such a hypothesis, came 0.2 s later and saw the same readings.

Such a *marginal* hypothesis now wakes only the areas of the plausible faults. It wakes all that it affects once it has lasted 2 s or reached 8 sigma.

| Searches in 9 s of `normal.toml` | After a residual | Second searches | After a wake | Refreshes | Others | CPU, relative to the attempts' |
|---|---|---|---|---|---|---|
| Before | 82 | 147 | 301 | 119 | 123 | 0.44 |
| After | 85 | 45 | 93 | 149 | 123 | 0.34 |

On 160 held-out instances from seed 910000, both had one instance in each class of lasting error, and 20 and 19 below the coverage limit. So few can show only a gross loss.
The price is that a neighbour's sigmas cover a *second* fault beside a marginal one up to 2 s later.

## Not built

| Design | Why |
|---|---|
| Held variances, or covariances on fewer paths | On a normal day 90 to 170 of 300 areas need their variances in each attempt, and in the storm 280. A step's attempt has 20 to 90 areas that lose rows, so 97 to 100% of the tree's covariances run. Even one such area moved 282 others' by over 8% |
| Condensing before the topology barrier | The root waits for the worker whose frames came last, and that one has no idle time to fill. It saves one hop, of about 1 ms on one machine, and needs a way to undo an area's work |
| Both partners compute the top merges (4 hops instead of 6) | Two processors could decide a pivot at its threshold differently, and the halves of the grid would then disagree |
| One worker computes the top three merges (4 hops) | By the fronts' sizes (370 to 440 unknowns, 110 to 220 eliminated), 2 ms more in series. It gains only where a hop takes over 1 ms, and needs separate machines to judge |

## What stands in the way

[Tiled fronts](tiled-fronts.md) continues from this list.

The profile is flat. Of about 40 ms on this machine, the tree takes 10, the areas' sparse solves 7, Python 8, passes over ends 5, and passes over rows 6.

- **The tree** spends 4 ms in products and 6 in copying, packing and scattering. Products that work on the packed blocks could save about 3.
- **Python** waits for its objects, which each sweep evicts: no line takes over 0.4 ms. Only an explainer whose timers are in a struct would let one kernel pass over all quiet areas.
- **Cache misses** take up to 6 ms. They could overlap with the factorization, if that prefetched the next area's tables.
- **New sparsity patterns** took 1.7 ms of each attempt in one overloaded cluster run, and 0.2 in the replay. The cause of the difference is unknown.
- **The offline estimate** of ACTIVSg25k is 7.0 times as fast as power-grid-model when warm and 3.5 times from a flat start, for goals of 15 and 4. Warm, that would be 0.45 ms for each area, and one round takes 0.75.
- **Workers' cores** also depend on the number of attempts: at 7 a second, 2 cores leave 36 ms for an attempt with its searches, frames and encoding.
