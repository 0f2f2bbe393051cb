# Shortening an attempt

## Problem

A step that just misses one as-of time waits for that attempt, and shows at the end of the next. The worst freshness is
therefore about lag + two attempts + fan-out, and the storm's attempts took 157 ms. [The roofline](roofline.md) has the bounds.

Unless stated otherwise, figures are from a shared 32-core virtual machine on which the storm ran with priority. Its p99
varied between 350 and 550 ms for the same code, so only stage times and CPU shares were compared there.

## Where an attempt's time goes

Medians of one-round attempts on 8 workers, from wrappers around each stage. A worker used 45 to 50 ms of CPU.

| Stage | Ends at, ms | Limited by |
|---|---|---|
| The last worker has its frames | 17 after the first | Three requests and a group commit share each log node's loop |
| Frames loaded, topology agreed | 30 | The slowest frames, then 8 ms of loading |
| Areas condensed | 46 | Memory |
| Merge tree, up and down | 71 | 9 ms in subtrees, 16 in the three serial levels above them |
| Solutions reviewed, summaries exchanged | 85 | Memory; the slowest worker |
| States labelled | 95 | Memory |

A second round adds 30 to 50 ms. One process replays the same attempts in 230 ms, spread over 45 kernels, none above 15%.

## What each change gained by itself

| Change | Result | Kept |
|---|---|---|
| [A shard for results](result-shard.md) | Store 40 to 12 ms | Yes |
| OpenBLAS's AVX-512 kernels | Rank updates and products 1.7 to 2 times as fast, triangular solves up to 1.6 times slower; the merges' share of CPU 23 to 20% | Yes |
| 12 and 16 workers (quiet machine) | Solve 87 ms with 8, 93 with 12, 120 with 16 on a busier host | No |
| Each worker and log node pinned to a core (quiet machine) | p99 451 ms either way | No |
| Every role on its own cores | Workers waited 4 ms instead of 11 for a core, but 8 cores were too few for the gateways and background jobs | No |
| Huge pages for `malloc` | Worker CPU 43 to 42 ms | No |
| Fused multiply-add, and LLVM's SLP vectorizer | 232 to 225 and 231 ms | No |
| Reading each area's tables sequentially before each pass | Kernels 199 to 152 ms, but the reading took 42 | No |
| Recomputing variances less often | See below | No |

The first guess was TLB misses under nested paging, and the second memory latency. The sequential read refuted both: an
attempt moves about 330 MB, and one core of this machine gets 8 GB/s. Only fewer bytes would help, which means narrower
tables or fewer than four passes over them. The two barriers between the passes prevent the latter.

More workers fail for a related reason. The frames, the three top merges and the topology decision do not shrink, and each
further busy core slows the others: a worker's areas take 1.2 ms each in the cluster and 0.75 ms alone.

## Variances

Reuse saves 67 ms on a normal day and almost nothing in the storm. There, about 5 of an area's 950 weights change by more
than the tolerance in every version, and some area needs the top of the tree in almost every one.

| An area recomputes at once above a change of | Areas per attempt | CPU of area variances, ms | Sigma over exact sigma, 0.1% / 99.9% | Labels that differ |
|---|---|---|---|---|
| 0 | All | 31 | 1 | 0 |
| **0.15 (kept)** | 284 | 30 | 0.86 / 1.10 | 1 |
| 0.4; otherwise every 250 ms | 232 | 23 | 0.85 / 1.15 | 1 |
| 0.7; otherwise every 250 ms | 195 | 18 | 0.81 / 1.21 | 12 |

The last saves 6% of the estimator's CPU by making sigmas and bad-data tests worse, so it was not taken.

## Rejected on paper

- **Starting an attempt when a large change arrives.** It would remove the wait for the previous attempt, but only because the
  simulator applies its steps in two groups a second. A real grid's changes arrive continuously.
- **Fetching the next frames during the solve.** It hides at most 15 ms, and adds 15% to the CPU of a machine on which CPU
  is what slows the solve.
- **Two groups of workers that alternate.** Half the wait for twice the cores, and two diverging sets of bad-data verdicts.
- **Hand-written vector instructions for the 2x2 blocks.** That would be native code of our own.

Untried: treating an area's last 15 columns, which hold about three quarters of its block products, as one dense front; and condensing
areas speculatively before the topology is agreed, which would save one pass and one barrier.
