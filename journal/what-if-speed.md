# The speed of what-ifs

**The 3 s target is still missed.** The changes here save a fifth of a job's CPU time. With niceness 6 instead of 15, six full storms then had a p95 of 9 to 18 s, on 1.5 cores.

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

## What remains

The target needs a decision about the answer, since no single pass is large:

- Return the main cascade first, and its range when the variants end. That is the only way to 3 s that keeps every number, and it still fails for 200 steps.
- Trip distant relays of a variant in one step. Release 0.3.0's screening was of this kind.
- Restart a collapse from the base voltages only near its pocket. The restart of the whole island puts a mismatch on 15,000 nodes, twice for each collapse.

For N-1, one outage is one power flow from the base case, so it needs neither variants nor these restarts. The regions may suit it better: its base factor is exact.
