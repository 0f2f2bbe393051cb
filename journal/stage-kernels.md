# An attempt in stages

## Problem

A worker needed 78 ms of CPU for an attempt on its 37 areas of the storm, in 70 kernel calls for each area with Python between them.
The goal was 25 ms. The first estimate was that the arithmetic needs 20 ms, and that one call for each stage and worker would remove the rest.

## Method

`python -m benchmarks.replay.attempts` replays recorded frames on 8 workers that share one core, and prints each worker's CPU time, the
critical path, and a digest of all states and checkpoints. The recordings were `storm.toml` (seed 7302, a version every 100 ms), `field_pegase.toml`
and `field_small.toml` with missing shards. A change either kept all digests, or was compared value by value (`--compare`).

The machine was a 32-vCPU Xeon virtual machine with 2 MB of L2 cache for each core, at about 2.5 GHz, whose other cores were busy. It has no performance counters.
The same code took 45 to 60 ms at different times, and simultaneous runs on two cores differed by up to 10%. So each pair below ran at the same time, and
only the figures of one pair compare.

## The first guess was wrong

Kernels took 56 of the 78 ms, and Python 22. Fewer calls could therefore never reach 25 ms. Calling each kernel a second time, with its data in the cache,
took 70% of the first call's time: most of it was instructions, at 3.2 to 3.5 per nanosecond, and not memory.

| Part | Needs, for one worker | Bound, ms | Before | After |
|---|---|---|---|---|
| Merge tree | 42 Mflop up and 83 down, at the 35 Gflop/s that `dgemm` reaches here; 17 MB | 3.6 | 11.0 | 6.9 |
| Areas' sparse solves | For each area 9,000 block products twice and 2,700 twice, at 12 instructions | 3.0 | 13.2 | 7.3 |
| About 45 passes over rows, ends and buses | For each area 2.6 MB in six sweeps, at 13 GB/s | 7.5 | 32 | 24 |
| Python: control, messages, screening, conclusions and evidence | | | 22 | About 7 |

The kernels' figures are sums over separate profiles, so they do not add up to one run's time.

## What each change gained by itself

| Change | CPU for each worker, ms | Results |
|---|---|---|
| `Tables` and `Structure` as [structs](#structs) | 76.4 to 69.0 | Identical |
| 2x2 blocks and the four right-hand sides as four-lane vectors (`solver/lanes.py`) | 76.5 to 70.0. Variances 5.4 to 2.2, factorization 3.3 to 1.5 | Within rounding |
| [Stages](#stages): 22 calls for each area, and no NumPy call on the ordinary path | 60.2 to 49.0, not run as a pair | Identical |
| Fewer instructions in lag terms, labels, residual tests and the AC equations | Kernels 50.9 to 43.8. Lag 2.1 to 0.95, branch labels 1.4 to 0.6, scores 1.3 to 0.4 | Within rounding |
| [Own triangular solves](#the-merge-tree) in the fronts, half of the corner's product, and pairs in the scatter | Tree 11.0 to 6.9 | Within rounding |
| Components and checkpoints while the area is in the cache | Below the noise | Identical |
| Screening's iteration in one stage | Not measured alone | Identical |
| Settings, taps and generators in kernels | `field_small` 14.0 to 12.1 | Identical |
| [Repeating the states](#without-readings) of a grid without evidence | 72, and 52 of searches, to 1.0 | Identical in the test |

Within rounding means that no label of 2.9 million differed in the storm, and that 99.99% of the values moved by less than 1e-6 sigma. In `field_pegase`,
the tree's rounding tipped some searches, and 0.05% of the labels differed.

All changes together, in two pairs against commit b71dd33. The later commit also has cheaper searches, whose time these figures exclude.

| ms | Before | After |
|---|---|---|
| Mean worker | 75.2, 85.7 | 46.8, 50.2 |
| Slowest worker | 86.9, 97.8 | 53.6, 56.8 |
| Critical path, without the time of messages | 94.7, 106.6 | 59.0, 62.8 |
| ACTIVSg25k on one core, warm; power-grid-model took 1,460 to 1,500 | 372 (4.0x) | 214 (6.8x) |
| The same from a flat start | 924 (1.6x) | 473 (3.1x) |

The goals of 25 ms, 15x and 4x are missed. On 200 held-out instances from seed 730000, before and after: 1 and 1 with a lasting false value, 2 and 2 with a wrong breaker,
coverage 0.977 and 0.978, and 99.6% within 3 sigma and an error ratio of 1.02 in both. That comparison includes the changes to the searches.

### Structs

Numba passes a named tuple by value. `Tables` was 180 words in each call of a helper that is not inlined, and each call from Python unboxed 26 arrays.
A struct (`gridtwin/structs.py`) is a `ctypes` structure of addresses, lengths and scalars. A kernel gets its address, builds an array without a reference
count where it uses one, and can assign scalars. No kernel's text changed. The flags that were attributes of `Area` could then move into kernels.

Numba's `StructRef` and `jitclass` were not tried: both count references, and Python reads their fields through compiled calls.

### Stages

A stage (`compile_stage`) is control flow over scalars that calls kernels. Python still does what needs objects: the explainer, screening, local rounds and new
sparsity patterns. `tests/estimation/test_stage_writers.py` checks which stage changes which field.

- **One call for each worker is not needed.** With structs, a call costs 1 to 3 microseconds, so a loop over 37 areas costs 0.1 ms for each stage. What cost 22 ms
  was about 50 small NumPy calls for each area, at 3 to 5 microseconds each in a cold interpreter. Common arrays with offsets would have changed every kernel and
  every search for that 0.1 ms, and made moving an area a copy. Only the states are views of common arrays, for the codec.
- **Kernels call each other by symbol** (`jit.create_call_type`). Numba otherwise copies each callee into its caller and optimizes it again at every level. With symbols, a stage compiles
  in about a second, and an edited kernel recompiles only itself and the stages above it.
- **Python can execute a stage** (`interpret_stages`). That lets the parallel compilation find the kernels, a profile list them, and a test patch one.

### The merge tree

OpenBLAS's `dtrsm` reached 5 to 8 Gflop/s on the fronts' sizes, and its `dgemm` 35 to 40. The fronts now substitute four rows at a time in one vectorized loop, and update
the other rows by products in the order of a recursive bisection. Inverting diagonal blocks was not tried, because entries of 1e15 leave no room for its rounding errors.

### Without readings

An attempt without any reading cost more than one of the storm: every branch is undecided, so every end has a flow variable, and every area searches.
After 18 s of empty frames, a worker now sends an empty first message. If all do, they repeat their states. Otherwise it loads its frames and all exchange again, once.
A crew report, a replayed status or one gateway's heartbeat ends that. A grid that is only partly silent gains nothing.

This found a wrong answer. Without any reading, searches concluded that three lightly charged lines at zero-injection buses were closed, and six breakers were published as inferred.
No closed position is now inferred at an unsolved bus.

## Independent test

**Addresses held.** 180 estimation tests passed with `NUMBA_BOUNDSCHECK=1`, including cancellation and moved areas. In a run with faults, adoption, past states and a reset,
none of 3,559 arrays that kernels returned lacked an owner, and all 610 stored addresses and lengths matched their arrays. Frames were the gap: a kernel wrote at an unchecked
`excluded.sensor_index`, and tables with other fields or dimensions were converted or misread. Both are now refused. An area that was adopted or reset after `preload_frames` also skipped its frame.

**Repeated states held.** A cluster with 2 workers had no readings for 110 s, with over 20 s between a crew report, a killed worker, a model change and one gateway's return.
Breakers stayed unknown with their last report, the crew report was shown within 0.7 s and expired, and the as-of time trailed by at most 0.3 s.

**Silent pockets did not hold.** About 2,000 random pockets of 2 to 6 buses beside a live ring, with random openings, gave 5 lasting errors from four causes (`tests/estimation/test_silent_pockets.py`).

| Wrong answer | Cause | Fix |
|---|---|---|
| The silent end of a line inferred closed, and its bus energized; 28 of 81 placements of shunts in one pocket | A meter at the live end made the prior's shunt flow at the other end count at 5 sigmas. Independent priors of n buses also exceed any fixed limit | Limits for each end. Unmetered Q refutes nothing beside a bus that has only its prior, nor P if the fit has left that prior |
| A bus energized through two parallel branches of unknown position | Each was bounded, because the other would take its flow | No bounded branch at an idle bus |
| A tie inferred closed for 1.4 s after one area had found it undecided | The other area's older conclusion won the intersection | A conclusion that widens a tie's positions wakes the far area |
| The same for 1.5 s after a step that left no residual | Only the silent area had a conclusion, and it saw no step | A step at the far end wakes it |

Counting only trusted readings for the idle buses of the second row lowered the coverage around a blamed gateway below 0.95, so discarded readings count.
On 60 instances from seed 880000, before and after, coverage was 0.989 and no error lasted. The two new wakes were not measured in a storm.

## Held factorizations

`experiments/measure_held_factorizations.py` counts what must be refactorized if an area holds its factor while no weight moves a variance by more than a threshold.

| Threshold, in the storm | 0.15 | 0.6 | 2 | 30 |
|---|---|---|---|---|
| Areas that refactorize | 95% | 68% | 20% | 6% |
| Operations of the tree that are repeated | 100% | 98% | 80% | 32% |

Redundant sensors' noise changes some weight of nearly every area in every version, and the few areas that step lie all over the tree. Holding needs the threshold of the
variances, 0.15, to keep the sigmas as they are, and then saves nothing. If every area and merge could hold, the saving would be the Jacobian, the assembly of pairs,
the factorization, the variances and most of the tree: 11 of about 45 ms. Loading and labels, which are over half, remain. So the full attempt stays.
This is a bound from counts: no held design was built again, and `storm_poisson.toml` was not measured.

## What failed

| Idea | Measurement |
|---|---|
| No test for negative indices in any kernel | 53.6 against 48.8 ms on another core; no kernel gained |
| Leaving periodic covariances out of a step's attempt | 44 to 68 areas need theirs at once in such an attempt, because old readings around the steps lose their weight. In one such attempt without a periodic refresh, 93% of the covariances' operations ran |
| Keeping an exact flat start's covariances after a step that is linear within 0.2 sigma | Some sigmas were over 10% too large against the reference |
| Prefetching all arrays of a stage before it runs (`experiments/measure_prefetching.py`) | Each stage took 13 to 17 microseconds longer for each area. Only prefetches inside the arithmetic of the previous area could overlap, which is untried |
| Huge pages for `malloc` (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 60.2 to 57.3 ms in three pairs. Not used: a worker gives each lasting array its own mapping so that a model change returns the memory, and those get no huge pages |

## What stands in the way

[Column tables](column-tables.md) continues from this list.

- **The passes over the tables take three times their bound.** No kernel in them is above 2.1 ms. Nearly half of their time is the first touch of records that are 48 to 184 bytes wide, of which
  a pass reads a few. The rest is branches on noisy data. Columns instead of records, or separate tables for the status and the electrical terms of the ends, would cut both, and let the compiler
  vectorize. They change every kernel, and the searches' access from Python. `doubts` is mostly zeros, and is read in three stages.
- **Three barriers.** The slowest worker takes 15% longer than the mean, and the critical path 10% longer again. Screening and conclusions fall on few workers. Condensing before the topology
  arrives would remove one barrier, and a front's multipliers could be solved while its worker waits for the root, for about 1 ms.
- **Field telemetry** is bound by its exceptions: adopting conclusions, sending evidence, and four new sparsity patterns in each attempt for 8 areas, at 0.8 ms each. Of those patterns, 93% had not occurred before.
- **A warm offline estimate** of ACTIVSg25k takes a second round whenever one area's linearization error exceeds 0.2 sigma, because local rounds are only for live attempts.
