# Tiled fronts, more columns, and why prefetching gains little

This entry continues [column-tables](column-tables.md). The goal was 25 ms of CPU for an attempt on each of 8 workers. **An attempt became 12% cheaper, and the goal is still missed.**

## Method

`benchmarks.replay.attempts` replayed `storm.toml` (seed 7501) and `normal.toml` (7502) at the times of steps (`record-steps`), and `storm_poisson.toml` (7503) every 120 ms.
The machine was a Xeon virtual machine with 2 MB of L2 cache for each core and a load average of 30 to 75 on 32 hardware threads. One commit took 32 to 48 ms at different times.

Simultaneous runs on two cores differed by 10%, because each shares its core with another thread. So the commits ran as separate processes that **took turns, one attempt each, on the same core**.
That still leaves about 2%. `perf` adds 2 to 5%, so no compared run had it. Smaller effects were switched on for alternate workers or areas inside one process.

| ms, before (`10efa862`) and after | Mean worker | Slowest worker | Critical path |
|---|---|---|---|
| `storm.toml`, 58 attempts | 45.4, 40.0 | 52.6, 45.5 | 59.9, 51.4 |
| Its 18 attempts with steps | 47.9, 42.5 | 54.7, 48.1 | 63.5, 54.5 |
| `normal.toml`, on a quieter machine | 36.3, 31.9 | 42.8, 37.4 | 48.6, 42.1 |
| `storm_poisson.toml`, likewise | 36.5, 32.0 | 43.0, 37.3 | 47.0, 40.4 |

**A step costs little.** Every attempt of these replays took one round, and one with steps took 3 to 4 ms more than one without. What a step waits for is the fixed cost of 300 areas.

## What each change gained by itself

| Change | Gain | Results |
|---|---|---|
| [Fronts in register tiles](#the-fronts) | 45.4 to 43.5 ms; the critical path 59.9 to 55.8 | No label of 4 million differed; 99.99% of the values moved by under 1e-4 sigma |
| [Ends, branches and buses by column](#columns) | 49.8 to 48.0 ms | Identical |
| Two tiles at a time; a kernel's call through `functools.partial` instead of a Python function; a lag loop that had not been vectorized; shortcuts in checkpoints and frames | 43.7 to 43.5, within the noise. In the profile, the lag terms fell from 0.8 to 0.5 ms | Identical |
| An area describes its ties right after loading, into a second table, while it is in the cache | Within the noise. For a preloaded frame, 17 microseconds leave the critical path | Identical |
| [A start from the flow readings](#the-offline-estimate) | Screening of ACTIVSg25k from 81 to 46 ms | Within 0.006 sigma of the reference |

On 36 held-out instances from seed 990000, the summaries before and after had the same failures, coverage (0.980), share within 3 sigma (0.997) and error ratio (1.02). So few can show only a gross loss.

## The fronts

The median front eliminates 26 unknowns and retains 104. OpenBLAS packed both operands for each product, and the front was zeroed, scattered into a square and copied out again.
Now an 8x8 tile is one value in a kernel (`solver/tiles.py`), held in eight vector registers. A triangular solve happens in those registers, the right-hand sides are four more columns,
and the Schur complement passes through a strip of eight rows into its packed form. The formulas and the treatment of undetermined unknowns are the same.

| Elimination and solution with a warm cache, microseconds (5th percentile) | 26 and 104 unknowns | 54 and 186 | 114 and 322 |
|---|---|---|---|
| AVX-512: OpenBLAS | 30, 43 | 115, 199 | 562, 1,067 |
| AVX-512: tiles | 19, 31 | 80, 143 | 513, 943 |
| AVX2: OpenBLAS | 34, 50 | 214, 348 | 1,233, 2,039 |
| AVX2: whole tiles, the better of two earlier runs | 35, 68 | 170, 350 | 1,078, 2,325 |
| AVX2: half a tile at a time | 33, 55 | 153, 282 | 975, 1,837 |

AVX2 was the same processor with the other instructions disabled. It has 16 registers, so a whole tile spilled. No ARM processor was measured.
I had expected to save 4.5 ms and saved 2: with a busy second thread on the core, the products reach only 22 to 30 Gflop/s in either design.

## Columns

The earlier entry left the ends, branches and buses as records, because their passes are chains of conditions. But the ends alone were 69 kB, more than the L1 cache, and about 25 passes read a few bytes of each.
In several kernels, one load had half of the samples. `Columns` gained iteration and nested fields, so no kernel's text changed.
A negative index would now read another column; 60 instances and 298 tests ran with `NUMBA_BOUNDSCHECK=1` without such an index.

## Prefetching

A probe flushed an area's arrays before each pass, and timed loads from them afterwards. The four passes touch 500, 420, 470 and 370 kB, which is 66 MB for a worker.
A core reads memory at 10.5 GB/s here, with or without prefetch instructions. In a test loop with a little arithmetic, prefetching the next array cut the time from 13 to 7.5 microseconds, for 4 with a warm cache.
So I expected 6 ms from a cursor over the next area's arrays, which the long loops of the present area advance (`experiments/prefetch_next_area.patch`).

| Median microseconds for each area | Loading | Condensing | Reviewing | Labelling |
|---|---|---|---|---|
| First run: without | 193 | 132 | 147 | 251 |
| The next area's arrays | 182 | 118 | 145 | 244 |
| Also its Python objects | 180 | 115 | 142 | 234 |
| Second run: without | 213 | 140 | 158 | 253 |
| The next area's arrays and objects | 219 | 133 | 159 | 254 |
| The area's own, before the clock starts | 189 | 121 | 140 | 223 |

**Even a warm cache saves only 12%,** and the cursor saved 7% and nothing. The processor already hides the sequential misses, and the columns removed most of the others.
In the tree, prefetching the next front during the products took it from 6.2 to 5.5 ms (`experiments/prefetch_fronts.patch`). That is 2% of an attempt, for lists of addresses that follow the schedule; it was left out.

## The offline estimate

An area without an estimate started with equal voltages. It now first derives them from one voltage reading and the flow readings along a spanning tree.
That fit counts only if it reaches every bus, converges and leaves no residual of 5.8 sigma. Otherwise the area starts flat as before, so a gross error does not choose the starting point.

| ACTIVSg25k, times as fast as power-grid-model | Warm | Flat start |
|---|---|---|
| Before, as published | 7.0 | 3.5 |
| Before, measured again beside the next row | 8.3 | 4.0 |
| After, three runs | 8.7, 8.7, 8.3 | 4.9, 4.9, 4.5 |
| After, with the profiler on, earlier | 7.3 | 4.3 |

The ratio rises with the machine's load, so only the second and third rows compare. The goal of 4 is met, and that of 15 is not: it leaves 0.45 ms for each area, of which the frame's vote, loading and labels alone take 0.4.
A second round, which four of five warm estimates took, costs about 15% of their time.

## What else failed, or was not built

| Idea | Finding |
|---|---|
| Loops of constant length for the elements with one or two variables | Assembly 24.9 to 24.7 microseconds, variances 39.0 to 38.4, projection 11.0 to 10.7 |
| The explainer's timers in a struct, and one kernel for all quiet areas | Not built. All Python of a quiet area takes 87 of its 580 microseconds, of which loading, with those timers, takes 20. A checkpoint's took 22, and 13 with a warm cache |
| Solving the multipliers while a worker waits for the root | Not built. They are 14% of the downward pass, so about 1 ms of the critical path, and storing them would add CPU time |
| Skipping an area in which nothing changed beyond noise | Not built. On a normal day a fifth of the readings are new in each version, and the weights of angles follow their age, so every area's result changes. Skipping would publish older values |

## What stands in the way

[The roofline](roofline.md#the-estimators-attempt-in-050) has the parts. Outside the tree no kernel takes over 6% of an attempt, and their samples are spread over many instructions.
The slowest worker takes 5 ms more than the mean because it has the top fronts, which are in series anyway. A further large gain needs fewer passes over the rows, which means fusing the stages' kernels by hand,
or several threads in a worker where cores are free.
