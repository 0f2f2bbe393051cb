# Searches in idle time, and local rounds

With [the search among explanations](searches-at-full-size.md), the storm's p99 freshness was 700 ms against 450 for release 0.2.0, although
workers were idle for 45% of the time. The replay did not explain that.

*Cluster* figures are single runs of `scenarios/storm.toml --seed 7` on an otherwise unused virtual machine with 32 hardware threads, traced by
`experiments/attempt_trace`. *Replay* figures are from stored frames of the same seed, with 8 workers on virtual clocks that advance by CPU time.
That machine was loaded, so its counts are exact and its times vary by 30%.

## Where the time went

The slowest worker's milliseconds in the median attempt. The host withheld 1.8 cores in the first run, and 0.07 in the second.

| Phase | Searches inside attempts (`8e8d763`) | Idle searches, local rounds | 0.2.0 |
|---|---|---|---|
| Frames | 32 | 21 | 16 |
| Load and screen | 19 | 23 | |
| Searches inside the attempt | **69** | 0 | |
| Condense | 16 | 10 | |
| Merge tree, with waiting | 46 | 35 | |
| Review | 17 | 13 | |
| Label | 14 | 10 | |
| Solve, p50 / p99 | 205 / 641 | 113 / 241 | 78 / 110 |
| Attempts with a second round | 11% | 1% | |
| Versions | 155 | 322 | 504 |

The replay had missed a feedback. It granted 30 steps between attempts, and a real worker did 5.7. A deferred search that was 250 ms old moved
into the attempt, which lengthened it, so that all deferred searches became that old. Garbage collection (0.2 ms in the mean), new regions and new
matrix structures (under 1 ms) were wrong guesses.

The second run's p99 of 794 ms had another cause: one stall of 436 ms. A profile of a log node showed Numba compiling. When the replay rate fell
to its floor, a credit became an integer, and the admission kernel was compiled for that type while the node served nothing.

## What each change gained

| Change | Gain |
|---|---|
| All live searches run when the event loop is idle | Cluster: the 69 ms above. Replay: 1 of 2,320 steps misses its first version. 120 instances: 6 with a false value against 5, 15 coverage misses against 16. |
| Requests for evidence travel with the summaries | One barrier fewer. Not measured apart. |
| Local rounds | Attempts with a second round in the replay: storm 10% to 0; `field_activsg10k` 99% to 14%; `field_storm` 100% to 26 to 47% |
| Each shard's frames are loaded as they arrive, and the next are requested before encoding | Not measured apart. With the rows below and cheaper searches, the median attempt went from 162 to 156 ms. Loading a whole shard without yielding had raised the store stage to 44 ms, in a disturbed run; it is 20 now. |
| The admission kernel gets a float | The stall of 436 ms |
| Gateway shares decay in a kernel | It was 1.4% of a log node's samples; not measured again |
| A worker builds its regions when it starts | 10% of the searches' CPU in the first 10 s, in steps of 5 to 15 ms |
| The list of parameters is reused | It was 4 to 5% of an attempt in `field_storm` |

The price of idle searches is one version. A reading that is over 12 sigma off makes its pocket unknown for that long, where the search used to
settle it at once. A moved area therefore takes its rejected sensors along, instead of withholding their surroundings again.

### Local rounds

Nearly every second round was for a branch that [the observability test](observability.md) had just relaxed, or for a poor linearization point
inside one area. The area now solves again with the boundary's solution held. With the old covariance C of its boundary and the change dS of its
Schur complement, (I + C dS)^-1 C is the covariance that a real round would give, so the area knows what it has neglected. In the storm, 24 of 25
local rounds moved no boundary value by one sigma.

The first measure of that was the Mahalanobis distance. It asked for a round in 35% of the attempts of `field_activsg10k`, probably because a zero
injection has 1% of a sensor's sigma. The shifts of single unknowns and of their differences are closer to what is published.

A test with pockets also showed that a subtree kept a stale covariance when only differences of its boundary voltages had changed: flows' sigmas
were 17% too large until the next event. The tolerance now covers differences.

## Against 0.2.0

Alternating runs of `gridtwin bench scenarios/storm.toml --seed N --skip-compaction --read-back-fraction 0.02` at `16c6b51`. The stage `frames`
now includes loading, so only its sum with the solve compares.

| Seed | 7 | 8 | 9 | 0.2.0, same seeds |
|---|---|---|---|---|
| Cores withheld by the host | 0.4 | 0.5 | 0.0 | 0.3, 0.1, 0.0 |
| Freshness p50, ms | 338 | 345 | 328 | 282, 258, 243 |
| Freshness p99, ms | 534 | 566 | 508 | 1,218, 369, 362 |
| Server cores | 17.7 | 18.2 | 17.7 | 15.3, 16.1, 15.6 |
| Of those, log nodes | 8.8 | 8.8 | 8.6 | 7.8, 7.5, 7.5 |
| Workers | 5.7 | 5.3 | 5.7 | 4.7, 5.1, 5.2 |
| etcd | 1.0 | 1.1 | 1.0 | 0.6, 0.6, 0.6 |
| Frames plus solve, p50 in ms | 133 | 141 | 125 | 97, 94, 88 |
| Store; commit, p50 in ms | 21; 13 | 21; 14 | 20; 12 | 18; 9, 16; 8, 16; 8 |
| Versions | 341 | 312 | 345 | 438, 500, 538 |
| Longest false value, s | 0.16 | 0.23 | 0.23 | Not measured |
| Error ratio | 1.11 | 40.8 | 1.08 | Not measured here |

By the medians, the cores are 14% above 0.2.0's, within the 15% that were allowed. **The p99 is 45% above, and misses.** The first run of 0.2.0 had
slow commits and stores in its last 9 s, probably from the disk. Seed 8 showed a wrong energization for 0.9 s; a replay of it had five dead buses at 1.0 pu
in a silent area, which [is fixed](noise-bursts.md). That seed was not run again on a cluster.

No single cause is left. Loading takes 16 to 22 ms of CPU on a worker, where it took 11 at `8e8d763`, for the passes that follow bursts, steps, reports and failed gateways.
Searches take 1 to 1.5 cores, and about half conclude nothing. A busy hardware thread slows its sibling, so all of that slows every stage.
The next steps are one pass over narrower per-reading records in the load, and a cheap test that ends a search without a result early.

## What failed

- **Comparing the etcd members' hashes less often.** etcd takes 0.45 cores more than in 0.2.0, and a commit 5 ms more. A pause of 200 times a
  comparison's duration, instead of 30, changed neither and was undone. The cause is unknown.
- **Ending a covariance path where it stops mattering** (`experiments/gated_covariances.patch`). Covariances take 12 of the tree's 18 ms of
  computation on the slowest worker, because about 24 areas lose weight to noise in every attempt. The diagonal of C S should have shown which
  subtrees had changed. It is dominated by the basis: its median change was 1.8 at the lowest nodes and 7 at the root, although with a limit of 1.5,
  99.98% of the sigmas stayed within 7%. The limits of 0.3 and 0.6 saved nothing, and 1.5 saved 8%, within the noise. About three areas change
  their topology or rank in most attempts, and need the root anyway.
- **Asking for covariances only if the area's own would change** (counted, not built). Of 16 requests in an attempt outside the batches, 1.2 would raise a
  boundary variance by 60%. But 56% of those attempts have one, so only a quarter of all attempts would spare the root.
- **A pause of 0.4 or 0.7 s between an area's searches without a residual.** 12.1 steps for each worker and attempt became 12.0. The storm's
  135 searches a second are spread over many areas: 26% of their CPU is for refreshes, 25% for wakes, 16% for residuals and 15% for challenges.

## Rejected on paper

- **A search process beside each worker.** The kernel would preempt it at once, where a message now waits for up to one step of 1.4 ms at each
  of about eight hops. It costs a second copy of the model and the kernels, and a format for every conclusion.
- **Starting the next attempt before labelling.** About 30 ms of freshness, for 25% more versions and so 1.5 cores.
