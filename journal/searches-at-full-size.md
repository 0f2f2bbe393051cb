# Searches at full size

The [search among competing explanations](competing-explanations.md) was developed on small grids. At 38,000 buses it made the storm
slower than release 0.2.0 by far more than the 15% that were allowed, and it still does. Replay figures are from
`python -m benchmarks.replay.scenario scenarios/storm.toml --worker-count 8 --interval-ms 120 --end-s 14` on a loaded machine, so
counts are exact and CPU times vary by about 20%.

## The problem

An attempt took 579 ms of CPU, against 319 with the rules. It ran 10.8 searches of 18 ms each, all before the solve, where the slowest
worker delays everyone. 63% of them found nothing. Half were started by one noisy reading with a residual of 5.5 to 8 sigma, which the
next reading usually replaced. A solve of a region costs about 1.5 ms with its Python, not the 0.3 ms that the budget assumed.

## What each change gained

| Change | Gain |
|---|---|
| A search that can wait runs between attempts | Searches inside an attempt 10.8 to 0.9. With the next row and the kept rivals, 579 to 427 ms, plus 79 between attempts |
| A search for a small residual is dropped if the next solve lacks it | Such searches 631 to 183, those without a result 363 to 9 |
| Hop counts in a kernel; a request names its source areas | Removes 10 ms for each new region, and a graph search on every other worker. Not measured apart. |
| A search starts only when there is budget for it | `field_storm`: starts 61 to 21 in each attempt for about as many conclusions; their delay 469 to 105 ms |
| The reach of steps in a kernel; cached effects | `field_storm`: 1,910 to 1,744 ms in each attempt, with the same conclusions |
| A residual that waits 0.75 s is withheld; requests of over 1 s rank as urgent | `field_storm`: the longest false value 4.5 to 3.3 s, measured with other fixes |
| A refresh starts one attempt earlier | Deferral had let a conclusion last over 1 s; the cluster runs below had false voltages of 1.0 to 1.1 s. Not measured again there. |
| A silent gateway's obsolete readings no longer count as holding a value | The storm, seed 1: the longest false value 1.35 to 0.18 s |

In the last case a load step next to an outage made the silent gateways' readings obsolete. Their flows were then in effect inferred from
more distant old readings, 18 MW off with a sigma of 2, but were labelled observed and so escaped the withholding of inferred values.

Deferring the searches for undecided branches in outages too was undone: it changed sigmas that a test compares with an offline estimate.

## On a cluster

Three alternating runs of `scenarios/storm.toml --seed 7` on a quiet machine with 32 cores, with the undone deferral and without the earlier refresh:

| | 0.2.0 | Searches |
|---|---|---|
| Freshness p50, ms | 285, 250, 271 | 377, 381, 381 |
| Freshness p99, ms | 425, 348, 2,302 | 684, 1,850, 2,169 |
| Solve p50, ms | 88, 74, 76 | 140, 125, 130 |
| Solve p99, ms | 156, 101, 112 | 370, 366, 361 |
| Server cores | 16.5, 15.2, 15.0 | 17.5, 17.2, 17.3 |
| Versions | 440, 533, 472 | 266, 279, 258 |

Each p99 above 1 s came with version gaps near the 40th second, in both releases, probably from the disk.

## What remains

- The replay does not explain the solve's duration: there the busiest worker searches for 6 ms at p50 and 72 ms at p99. It grants 30
  steps between attempts, and a real worker probably has fewer. Workers are idle for 45% of the time, mostly inside attempts, where a
  deferred search could also run. Next: time each phase on the workers.
- `field_storm` needs about five times the solves that 8 workers have. All 300 areas ask for a search all the time, a search takes 65
  solves because it challenges every hypothesis of its region again, and every attempt takes three rounds. See [what was done about it](search-cost.md).
- One noisy voltage reading behind a transformer is explained as its tap, which costs less than a sensor. The voltages there then
  follow that reading, with honest sigmas but errors 100 times the reference's, so one such area can double the error ratio (2.3 on the
  cluster). The tap also fitted the next readings, and so stayed. Challenging a new parameter every 250 ms for 2 s took the RMS voltage
  error from 0.000126 to 0.000117 (seed 1, 24 s, 200 ms apart). A tap cost of 40 gives 0.000109, but then would miss real taps. A tap
  that is believed only after a second reading would remove the rest.
  With the challenge, a replay of seed 7 at 170 ms has error ratios of 1.19 to 1.44 in five samples, and no false value over 0.21 s.
  [Bursts of noise](noise-bursts.md) has the other causes, and the remedies.

[Searches in idle time](idle-searches.md) has the timing on real workers, and what followed from it.
