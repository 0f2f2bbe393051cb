# The speed of what-ifs

**The 3 s target is still missed by cascades of over 80 steps.** [Bounded variants](#bounded-variants) halve the mean CPU time. The earlier changes save a fifth of a job's CPU time. With niceness 6 instead of 15, six full storms then had a p95 of 9 to 18 s, on 1.5 cores.

## Problem

The storm's p95 was 21 to 29 s, against 2 to 11 s in release 0.3.0. The inputs here are 48 of the benchmark's jobs, on versions of two replayed storms with their dark regions.
All times are from a machine whose 32 virtual cores had a load of 20 to 100, where a kernel took twice its best time; compare only figures in one row.

- Every job runs three or four variants in full. Release 0.3.0 ran two, and skipped their independent steps. Variants are 70% of the work.
- One job in ten cascades for 80 to 200 steps, or 330 to 670 with its variants. Those take half of all CPU time, and **the p95 is one of them.**
- A step took 41 ms: two power flows with 7.3 substitutions and 8.5 mismatches (23 ms), and 18 ms of other passes over the grid. A step with a collapse takes about 13 iterations and three factorizations.

By count, a step moves about 110 MB, which is 6 ms at the measured 19 GB/s. The main cascade and the longest variant run one after the other, because the cascade decides
which inputs vary: 200 to 400 steps, so 3 s allows 7 to 14 ms for each. That is within twice the limit of any design that passes over the whole grid.

## Changes

Counts and times are for three jobs with 564 steps.

| Change | Effect |
|---|---|
| **Hints.** A variant starts each power flow from the main cascade's change of the voltages after the same switching. | A hinted solve takes 1 iteration instead of 3; 20% fewer in all, since long cascades part ways and collapses have no hint |
| A search from both ends of an opened branch, instead of labelling all islands | 0.75 to 0.15 ms a step |
| Sums by node, group maxima and `np.add.at` on the generators' arrays instead of the nodes' | About 4 ms a step |
| A vectorized step, and the mismatch by rows | 0.42 to 0.34 ms and 0.9 to 0.75 ms |
| All of them, on 24 jobs, run beside the old code | Mean CPU 5.5 to 4.4 s; the longest job's wall time 18.8 to 16.1 s |

All 24 main cascades kept their steps, and their loss within 0.001 MW. Three variants of the two longest jobs changed by 2 to 9 trips, one by 0.13% of its loss: a start
changes a solution within the tolerance, and long cascades amplify that. The profile is now flat: no line has over 12%.

## What failed

**Iterating only on the disturbed region** (`experiments/what_if_alternatives/regions.patch`, from before the hints). After the first iteration, only 100 to 2,000 of 36,480 nodes have a mismatch. A node's step
follows from its ancestors' in the elimination tree, so a region can iterate alone with the exact linear response of the rest, and one substitution completes the solution.

| | Passes over the grid | Solver's CPU, s |
|---|---|---|
| Whole grid | 4,731 | 15.0 |
| Regions | 3,976 | 18.2 |
| Regions, pivot tolerance 0.001 instead of 0.02 | 3,499 | 16.8 |
| Regions, 0.00003 | 3,332 | 18.1 |

The regions converged, but the check of the whole grid then failed at 30 to 100 nodes. Nearly all were separators at the top of the tree: a partly renewed factor is not exactly invariant under
a common rotation, and the far field is mostly that. An exact factor costs more than the regions save. The top of the tree alone is 1,250 columns, and a heavy trip's region reaches 7,000 nodes.

| Also tried | Result |
|---|---|
| Ordering the nodes by subtree, or by level and degree | No change: 13.0 s each |
| Huge pages for the heap | No change |
| A pivot tolerance of 0.003 | 9% fewer iterations and 5% less time in the solver, but a long main cascade took 99 steps instead of 95 |
| One kernel for the mismatch and its selection, with an inlined helper that takes named tuples | 1.0 ms; the same loop on plain arrays takes 0.3 |

## Bounded variants

Full storms then left over 5% of the jobs unanswered: 0.5 jobs a second at about 4 CPU seconds each is more than the 1.7 cores that the two nodes got, so the queue grew.
The figures are for 48 of the benchmark's jobs on 16 versions of a replayed storm (seed 9301), in one process on four shared cores, one run each.

| | Mean CPU, s | Wall p50 / p95 / max, s |
|---|---|---|
| All variants | 3.8 | 1.5 / 11.9 / 16.3 |
| None above 26 steps, and each stopped after 39 | 2.0 | 1.3 / 4.5 / 7.7 |

One full storm afterwards (seed 9302, quiet machine, with continuous N-1) answered every job, with a p95 of 4.8 s on 1.25 cores. The same seed had left over 5% unanswered, on 1.7 cores.

Ten of the 48 have no range, and one has a stopped variant. Each says so, and `all_variants` gives the earlier answer. The bound counts buses times steps, not time, so a result
stays a function of its request, and no grid of up to 5,000 buses is affected. The three jobs above 3 s are blackouts of 52 to 264 GW, with 88 to 179 steps.

**Firing distant relays in one step failed** (`experiments/what_if_alternatives/concurrent_relays.patch`). Each bus had its own clock, and every relay that was the first within a radius fired at once. On 30 severe outages:

| Radius, in branches | Steps | CPU, s | Loss within 5% of the exact one | Same number of trips |
|---|---|---|---|---|
| Exact | 689 | 22.7 | 30 | 30 |
| 12 | 414 | 19.4 | 26 | 21 |
| 8 | 411 | 18.9 | 15 | 11 |
| 5 | 319 | 16.3 | 14 | 11 |

A step with several trips needs more iterations, so little is saved, and one cascade of 755 MW became 13,323 MW.

| Not built | Why |
|---|---|
| Returning the main cascade, and its range later | A stored result never changes, and the queue would still hold the variants' work |
| [N-1's batch solver](contingencies.md) | Its lanes share one topology. A cascade's steps depend on each other, and its variants part ways. Only its kernels for dispatch and reactive limits are shared. |
| Starting the variants beside the main cascade | Their inputs depend on every bus that the cascade reaches |

On the node-breaker grid of 368,000 buses, labelling the couplers' loops with NumPy took 3.9 of a job's 21 s on a loaded machine. It is now a kernel, and no longer appears in the profile.
Such jobs now run [on merged buses](substation-cost.md#studies-on-merged-buses).

## Around the cascade

| Change | Effect at 38,000 buses |
|---|---|
| Decoded keyframes are kept, and a version is decoded into one set of tables, outside the event loop | A job reads two versions, its own and the head for its warnings; each took 0.14 s, half of it for the keyframes |
| Couplers without a loop get their flows from a spanning forest, instead of a factorized Laplacian | From 3.5% to 0.5% of a job |
| Statuses of ends are derived only where a reason can change them; islands by union-find; the hash by blocks | A few percent of a short job |

**A tolerance of 0.1 MW instead of 0.01 was rejected.** On seven jobs of 16 to 162 steps it saved 18 to 25% of the substitutions but at most 19% of the time, and one cascade took another number of steps.
The longest took 6.3 s instead of 6.6 on a busy machine, so it would not reach the target either.

## What remains

- A step takes 35 ms on a loaded machine, in 1.7 power flows with 7 mismatches and 6 substitutions. No pass has over 15%.
- Restart a collapse from the base voltages only near its pocket. The restart of the whole island puts a mismatch on 15,000 nodes, twice for each collapse.
