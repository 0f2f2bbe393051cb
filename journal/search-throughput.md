# Faster and fewer searches, and what a late one withholds

**Problem.** With many faults on a large grid, searches fell behind, and an overdue area withheld the surroundings of every step and of every tie to a neighbour that had woken it. `field_pegase` had
a coverage of 51 to 69%. In the storm, searches took 22 ms of CPU for each attempt and worker. This note continues [search-cost](search-cost.md). Unless a cluster is named, all figures are from
`benchmarks.replay` on a busy machine, where CPU times vary by about 15%.

## Where a search's time goes

The benchmark repeats searches on recorded evidence, with regions of 180 to 200 buses, and compares their conclusions.

| | `storm` | `field_storm` | `field_pegase` |
|---|---|---|---|
| Solves and analyses for each search | 13 | 47 | 58 |
| Before, ms | 12.4 | 60 | 60 to 67 |
| After, ms | 7.8 to 8.9 | 39 | 41 |
| Bound: one complete factorization and one inversion for each, ms | 4 | 15 | 20 |

The bound is that of the present algorithm with its present kernels, and without any interpreter. So a search is about twice that bound, and 1.55 times cheaper than before.
The aim of several times was missed. All 696 explanations are the same as before; one position differs, and variances differ by rounding in weakly determined angles.

| Change | Gain |
|---|---|
| The 2x2 blocks of `solver/incremental.py` are vectors of 4 lanes | Factorization: 417 to 170 µs, and 471 to 220. One changed element: 110 to 50. Inversion: 369 to 132. |
| Kernels for the fit of events, the variances of changes, positions and components; `reductions.py` for small arrays | The rest; not measured one by one |

**The profile is now flat.** Solves take 23 to 34%, inversions 8 to 10% and the fit of events 4 to 10%. About 45% is interpreted code in which no function has 1%. Another factor of two needs
the whole search as kernels over flat tables, in place of its sets of hypotheses. Two ideas were dropped on their share of the profile: relinearizing only the rows that have moved (8%), and
starting from the previous search's point (3 to 4%).

## What starts a search

The guess was that 78% of the searches follow a neighbour's wake. That counts every search with a wake among its causes. By the request that makes a search due:

| | Shares |
|---|---|
| `field_pegase` | New steps 53%, wakes 6 to 15% |
| `storm` | Refreshes 37%, wakes 20%, unreported positions 20%, returned readings 12% |

So wakes were left alone. Most of the storm's searches find no fault, and only decide the branches whose reports a sequence gap has voided. Such a conclusion discards no reading, so:

- it is refreshed every 2 s instead of 0.9 s;
- a token bucket allows three such searches at once, and then one every 0.3 s. A residual or a slow sensor bypasses it.

A plain pause, without the burst, cut the first 6 s of the storm from 1,719 to 1,434 searches, and an eighth of it from 650 to 498. But it delayed the searches after a single operation,
and failed `test_status_latch.py` and the test of reused variances. The bucket's own count was not compared.

Each lower urgency now adds 0.4 s instead of 0.1 s to a search's deadline, so that a busy worker serves residuals before wakes and refreshes.

## What an overdue area withholds

The rule for steps and wakes is deleted. It had hidden wrong answers by chance, which these changes prevent whether or not a search is late:

| Exposed | Change |
|---|---|
| A reversed or misscaled reading without redundancy leaves no residual | It is discarded until a search confirms it |
| A changed report voided its branch's conclusion, and so restored the far report of a distrusted gateway | That report stays void |
| A bad sensor was forgotten when the gateway that contradicted it failed | An established fault stays granted beside a failed gateway. One that a single noisy reading may have suggested no longer does. |
| A load stepped, and both its injection and the flow that supplies it were over 5 s old | The flow gets the injection's sigma of 5% |

| `field_pegase --seed 2201`, 4 workers, versions 220 ms apart | Search steps per ms | Areas overdue | Coverage | False values over 1 s |
|---|---|---|---|---|
| Before | 0.3 | 66% | 0.72 | |
| After | 0.6 | 30% | 0.97, 0.94, 0.92 and 0.68 in four samples | 4, of 1.2 to 1.7 s |
| Before, on a cluster of 32 cores | | | 0.69 | 22 violations of all kinds |
| After, on a cluster | | | 0.93 | 6 of all kinds |

The second replay has twice the steps, so the two runs on a cluster are the fairer pair; they also differ in the rest of the system. The sample of 0.68 is the first version after 144 buses are restored, in which a quarter of the branches have not converged;
0.6 s later 7% of the flows are unknown. An eighth of `field_storm` on one worker has a coverage of 0.961, no violation, and a wrong breaker for at most 2.6 s. Before the four changes above it had
3 lasting false values and 5.6 s. It has not run at full size.

**A slow machine** (an eighth of the storm):

| | Before | After |
|---|---|---|
| Searches get 0.05 steps per ms: flows withheld as not converged, % | 0.77 | 0.00 |
| Gateways at half speed, versions 650 ms apart: unknown values, mean and worst, % | 6.4; 12.0 | 4.0; 7.4 |

**The 2,000 instances from seed 460000** have the same 8 with a wrong answer, and 963 false values for 1,227. Their mean coverage stays at 97.1%. They ran in three parts while the changes
were made; only the last 800 had all of them.

## Steps that show late

In 20 s of `storm --seed 7302`, with versions 150 ms apart, 4 of 1,106 steps (0.36%) miss the first version after their event. One of them had not been flushed yet. One is held by the filter for bursts.
Two are at correct gateways that were disputed. Ending a dispute at one large step, as the same step prevents one, changed neither: the step is the first sign, and only the next search reads it.
Releasing the gateway's readings when the frame is loaded would mend both.

## What remains

- `field_pegase` misses the 95%: 2.2% of its flows depend on undecided breakers, 1.6% have not converged, and 1.3% are unobservable.
- Its lasting false values are traced in [pegase-wrong-answers](pegase-wrong-answers.md). With 1.0 steps per ms there are 2 to 4 as well, so more time for searches does not remove them.
- Areas without any reading search in every attempt.
