# The estimator's kernels, and where its time goes

## Problem

A version of 38,000 buses is due every 50 ms, in Python, on about 6 cores. An area has only 170 buses, so the cost of a call
matters as much as its arithmetic.

## Options

Prototype, microseconds per area for a factorization with its Schur complement: Numba with 2x2 blocks and a fixed pattern 30,
CHOLMOD 243, dense LAPACK 396, SuperLU 490, QDLDL 526. For the boundary system, supernodal CHOLMOD took 27 ms and the same
Numba code 69. So areas use Numba, and the merges call SciPy's BLAS from Numba, in place.

Patterns are not quite fixed: a branch with a free flow adds variables. Reserving them for every end would double the work.
The bus order is computed once, the symbolic analysis is compiled too, and each area keeps its last 8 patterns.

## Roofline of one warm round

Flops and bytes are estimates from the table sizes; times are from one core of a busy shared machine (AMD EPYC, Zen 5).

| Stage | Needs | Bound | Takes, ms |
|---|---|---|---|
| Load frames, classify buses | 11 MB of frames, 60 MB of tables | 7 ms at 10 GB/s | 15 |
| Topology and weights | 80 MB | 8 ms | 12 |
| Evaluate twice, assemble | 60 Mflop, 90 MB | 9 ms | 16 |
| Factorize areas, export | 110 Mflop, 30 MB | 4 ms | 14 |
| Merges, up | 350 Mflop, 30 MB of messages | 10 ms | 22 |
| Merges, down, with reused covariances | 30 MB | 3 ms | 9 |
| Back-substitution and review | 90 MB | 9 ms | 22 |
| Labels, lag, rejections | 80 MB | 8 ms | 17 |
| Python | 45 calls per area | 5 ms | about 10 |
| **Total** | | **63 ms** | **137** |

An area's tables take about 0.7 MB and are read in four passes, so the estimator is bound by memory, not arithmetic.

## What each change gained

Warm estimate of the normal scenario's grid on one core. The machine's load varied between runs by up to 40%, so each gain is
taken from the profile of the kernels concerned, not from the totals (239 ms before, 137 after all four).

| Change | Gain, ms |
|---|---|
| Reuse variances, and update them along paths | 67: merges down 45 to 9, area variances 27 to 2, critical flags 5 to 0.4, import 3 to 1 |
| Call compiled functions without Numba's dispatch: 0.4 instead of 3 to 7 microseconds | About 35, from the number of calls |
| Visit only tie ends when describing ties; merge passes over the areas | About 5 |
| Block the Cholesky factorization of the fronts | About 3 |

Tail latency came from rounds, not kernels; see [bad data](bad-data.md) and [the exchange](boundary-exchange.md). In replays
the normal day now takes one round in 98% of versions, and the bad-telemetry scenario two or three in most.

With 8 workers, a replay with virtual clocks (each worker's CPU time, plus 0.2 ms and 2.4 ns per byte for a message) took
24 to 47 ms per attempt. Of a 35 ms attempt, loading took 4, areas and subtrees 11, the top three merges 7 up and 5 down, and
the review 8. On a real cluster the stage also includes waiting for the slowest worker's frames, and the frame and storage
work on the same event loop; docs/performance.md has those figures.

The critical flag had its own pass over each area, at 14 ms per storm attempt. It is now part of the step's projection.

## Start-up

Times are from a busy shared machine.

| Change | Before | After |
|---|---|---|
| Bytecode files for the libraries, which the development environment lacked | 8.9 s for `gridtwin estimate` on case118 | 2.8 s |
| No garbage collection during that command | 2.9 s | 2.3 to 2.5 s |
| No collection at exit | 2.9 s | 1.9 to 2.1 s; 1.6 with both |
| LLVM's optimization level 1 | 78 s of compilation | 80 s; not kept |
| Compile the estimator in 8 processes | About 90 s for all packages | 30 s, and 171 CPU seconds |

The 60 kernels take 0.2 to 4 s each, so they parallelize well, but each one's signature is known only at its first call. A
table of signatures would go out of date. Instead, a dry run records them: a kernel returns ones instead of running, unless it
returns an array. Those five still compile in series, for 11 s. The first dry run missed 13 kernels, because a result of 1
failed the area; it now runs once more without bad-data tests.

At 380,000 buses no stage stands out: the estimate takes 37% of the command, the two CSV files 28%, and partitioning and
assembly 16%.

## What failed, and what is left

- OpenBLAS selects its Haswell kernels on this processor. Forcing AVX-512 made no difference that the noise let us see, so
  the merges are probably limited by copying.
- Numba's cache does not notice a changed callee in another file. The cache key now hashes the imported modules.
- Compilation takes about a minute on one core. Compiling helpers without Python wrappers shortened it by a quarter or so.
  See below for more cores.
- Computing a flat start's variances only where weights changed by 1% saved 55 of 476 ms on ACTIVSg25k, but left some sigmas
  over 10% from the reference's. Reverted, so a flat start stays 2 to 3.5 times as fast as power-grid-model on that case.
- Screening overwrote the weights against which changes are measured, so every area with a step asked for new covariances.
  Fixing that alone cut the merges' downward pass from 50 to about 40 ms in a storm replay, but the accident had been useful: one
  sigma became 17 times too small, probably where a step discounts readings near a tie. Counting a discounted reading as removed
  made the worst case 2 times (2.9 before), and gave most of the gain back.
- Untried: smaller separators, single precision for Jacobians, one evaluation per round instead of two, and keeping the
  factorization of an area whose weights have not changed.
