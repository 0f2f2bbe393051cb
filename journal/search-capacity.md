# More searches for the same cores

**Problem.** Since [a late search withholds values](bugs/N210-late-searches.md), coverage under field conditions depends on how often each area is searched.
The aim was a search that is several times cheaper. **That was missed: it is 13% cheaper.** The larger gain came from the searches' share of a worker's time.
This continues [search-throughput](search-throughput.md).

All figures are from a 32-core virtual machine beside other load, where the CPU time of the same work varied by up to 70%. So times were compared only between processes that ran
at once, and replays with a fixed number of steps. *Recordings* are those of `benchmarks.replay.attempts`, with seed 62300.

## Coverage has a cliff

| Recording | Each area is searched every | CPU for a search, ms | Unknown values, % |
|---|---|---|---|
| `field_pegase`, 16 s | 0.43 s | 38 | 5.9 |
| | 0.92 s | 52 | 6.6 |
| | 1.4 s | 45 | 10.5 |
| | 1.6 s | 58 | 12.0 |
| `field_storm`, the first 7 s | 2.0 s | 36 | 8.2 |
| The first 12 s | 4.0 s | 48 | 30.7 |

Unknown loadings of branches without a rating are not counted. Both `field_storm` rows include a cold start 4 s earlier.

## Where a worker's time goes on a cluster

Means for each worker and attempt in the last 25 s of a run, in ms, before the changes to the pause. `field_pegase` ran 9e68dd53.

| | Interval | Loading | Rest of the attempt | Searches | Searches ended | Areas |
|---|---|---|---|---|---|---|
| `field_pegase`, seed 62301 | 220 | 18 | 40 | 148 | 3.7 | 16 |
| `field_storm`, seed 62302 | 300 | 41 | 67 | 113 | 2.4 | 38 |

`field_storm`'s workers searched for 38% of the time, so each area every 4.7 s, and 41 to 65% of the flows were unknown. Its attempts take 250 ms, and the pause after each was 50 ms
whatever their duration. `field_pegase`'s searched for 67%, and had a coverage of 92.1%.

## Where a search's time goes, and its limit

102 recorded searches of `field_pegase` had 55 solves and analyses each, and took 35 ms.

| Part | Share, % |
|---|---|
| 41 solves, with their linearization | 27 |
| 14 analyses | 8 |
| Sensitivities after a change of topology | 10 |
| Fits of events | 9 |
| Everything else, of which no function has over 2% | 46 |

A factorization has about 30,000 products of 2x2 blocks, or 25 µs at 3 cycles each; it takes 150 to 280 µs. With that limit for every solve and twice that for every analysis, and nothing else,
a search would take 2 ms. By `perf`, a real worker spends 44% in kernels, 22% in the interpreter, 15% in NumPy and 8% in the C library. So even free kernels would not halve a search.

## What each change gained

| Change | Gain | Kept |
|---|---|---|
| The sensitivities' 500 right-hand sides are substituted 16 at a time by a kernel, into the previous array | 9.7 to 3.3% of a search | Yes |
| Aligned blocks, and pairs loaded as vectors | A factorization 242 to 232 µs, and 161 to 143; the same bits | Yes |
| One scorer for each search, where alignment had built two | About 1.5% by the profile | Yes |
| **These three together** | 34.7 to 30.0 ms. All 102 explanations, positions and rejections are the same; some variances of nearly undetermined values differ by rounding. | |
| A conflict moves its search's deadline forward by 0.8 s; by 2 s (`experiments/conflicts_first.patch`) | `field_pegase`: 10.5% unknown to 8.8; 8.7. `field_storm` at 4 s, by 1.5 s: none, since two thirds of its areas have one. | No; see the results |
| A worker starts every search whose evidence is local | It had started at most one for each 12 ms of the interval. That limit, not the budget, set the 3.5 s of `field_storm`'s replay on one worker. | Yes |
| A worker that leaves requested evidence unused requests that of twice as many searches as it started | It had requested that of up to 18 to 25 searches, and started 2 to 4. Collecting and encoding took 5% of an attempt; the gain was not measured. | Yes |
| A search frees its solutions when it ends; the steps of a suspected shunt are tabulated once | About 1% and 2% of an attempt under field conditions, by the profile | Yes |
| Each operation of the factorization and of the inverse is listed for a whole level of the elimination tree (`experiments/level_scheduled_factorization.patch`, against 9e68dd53) | A complete factorization 286 to 196 µs, but one after a few changes 128 to 209, which 42% are. Twice the memory. | No |
| Cutoffs for the solves of disputes and alternatives | 55.4 to 55.0 solves | No |
| Multipliers from 5 entries on, instead of 8 | 11 to 15% fewer products; not timed | No |
| Forbidding LLVM to unroll the short loops | None | No |

**Wrong guesses.** That mispredicted branches limit the factorization: without any, it was only 1.4 times faster. That many searches repeat unchanged evidence: in the field scenarios
97% follow a new step, and in the storm no cause has over a third of them. That a larger cache would spare the matrix structures, which take 10 to 13% of an attempt under field
conditions: 93% of those built had never been used before. That the fixes since 0.5.0 had slowed the storm's attempts: the shares of kernels, interpreter and NumPy are the same
to 0.3 points, and no new kernel is among the 60 largest.

**A bug on the way.** A search read the area's as-of time at its first step after the alignment, which under a backlog could be that of a later attempt. Disputes and hidden openings
were then dated too late. It now keeps the time of its evidence (`test_a_search_that_starts_late_has_the_time_of_its_evidence`).

## A longer pause while a backlog lasts

The pause was 50 ms for any attempt of 170 to 400 ms, so the slower a machine, the smaller its searches' share. After 4 s of backlog it is now 1.2 times the attempt's duration, which is
what `field_pegase` already had on a quiet machine, up to an interval of 600 ms. It still ends when the searches do. The cost is fewer versions, up to 0.3 s further apart, and more
rounds in each. A pause that follows the searches' wait would be more exact, but needs a new field in the workers' results, and was not built.

## Results

Replays of 26 s of `field_pegase` on 4 workers and unused seeds. The budget counts steps, so it shows the order of searches and not their lower cost.

| Seed | Variant | Unknown, % | False values | Violations of P5 |
|---|---|---|---|---|
| 62310 | 220 ms apart, budget 0.7: 9e68dd53; with conflicts first, by 1.5 s | 12.2; 11.0 | 46; 71 | 2; 5 |
| 62311 | | 14.0; 13.2 | 153; 115 | 10; 8 |
| 62312 | | 6.8; 6.7 | 32; 75 | 4; 3 |
| 62313 | | 9.3; 8.4 | 40; 41 | 1; 1 |
| 62314 | A machine of half the speed: 260 ms apart with 0.4; 460 ms with 0.6 | 19.1; 10.4 | 139; 59 | 8; 7 |
| 62315 | | 23.4; 16.2 | 275; 164 | 27; 29 |
| 62316 | | 32.0; 19.4 | 93; 30 | 10; 9 |

**Conflicts first was removed again.** It gained 0.7 points, with 302 false values for 271 and 17 violations for 17. That may be chance, but it defers the search that would end a wrong
conclusion without a residual. The last three rows stand for the two pauses, with estimated budgets; the second has 43% fewer versions in which to count false values.
They and the following figures still had that order.

`field_storm --seed 5102 --readings-per-s 1500000 --interval-ms 400 --search-budget 6` had 14.7% unknown, 80 false values and 9 violations, the longest of 4.6 s. 9e68dd53 had 25.8%, 145, 10 and 3.6 s.
100 instances from seed 623000 with a budget of 0.15 had a coverage of 98.0% for 97.6%, and no failure other than of coverage; both had one lasting error before exemptions.

**On a cluster,** `field_storm` with seed 62302 and `--skip-accuracy`, one run each, both with conflicts first. The ranges are of means over 3 s, in the last 33 s.

| | Pause of 50 ms | Longer pause |
|---|---|---|
| Interval, ms | 266 to 365 | 387 to 553 |
| Searches' share of the time, % | 38 | 55 |
| Searches a second on each worker | 8 | 13 |
| Unknown flows, % | 32 to 65 | 17 to 31 |
| Freshness p50, ms | 979 | 913 |
| Longest false value, s; their share | 0.86; 5e-7 | 0.92; 1.5e-6 |
| Server cores | 16.9 | 16.9 |

History queries timed out in both runs. In the second, so did the one after the run, which violates P8; that was not traced. The final code has not run on a cluster.

## What stands in the way

- The interpreted 46% of a search is spread over more than 100 functions. Only a search that is one kernel over flat tables would remove it.
- A bus stays withheld while the conflicts of different areas overlap in time, although each is searched within 2 s: the median withheld bus of `field_pegase` had been within reach
  for 3.8 s, and searched 1.4 s earlier. Clearing it needs each conflict's onset across borders.
- With any budget, `field_pegase` keeps 5.9% unknown: 2.7 unobservable, 1.2 from undecided breakers and 0.85 without evidence.
- In the storm, searches take 25 ms for each worker and attempt, or 1.3 cores. 56% of them find nothing, in 7.8 ms and 7 solves each. No cause was found that could be dropped safely.
- Evidence that an attempt leaves no idle time to send is still sent before its result: 2.5% of the storm's attempt.
