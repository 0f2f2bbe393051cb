# The cost of a search, and what happens when searches fall behind

## Problem

With many faults at once, conclusions came seconds late, and false values lasted 4 to 20 s in the field scenarios. In a replay of
`field_small.toml` (seed 1) a search took 78 solves and analyses, 45% of its time in kernels. Only 8% of the searches kept the
rivals of the previous one. Of the trials in a challenge, under 5% ended within the margin, and the median one missed it by about 300.

Times below are from a machine on which other work made them vary by a factor of two, so compare the counts. "Snapshots" are 199
searches recorded in that replay, and run again one by one.

## What each change gained

| Change | Gain |
|---|---|
| A factorization without probes and rank detection, since every variable of a region has a prior | A complete solve: hardly faster. The rest of an iteration: 230 to 70 µs |
| Only the columns on the elimination tree's paths from changed rows are assembled and eliminated | One changed element: 317 to 111 µs, of which 47 are the substitution and the residuals |
| A trial keeps the linearization of the best explanation, and ends when it is surely outside the margin | Snapshots: 65 to 52 solves, 95% with the same best explanation, 1% worse and 2% better by the margin |
| The ranking of local hypotheses in a kernel | 570 to about 100 µs with its Python |
| A hypothesis that keeps its significance is challenged at growing intervals; distant faults are only replaced by groups | `field_small`: 65 to 23 solves before the conclusion, measured with the next row and with twice as many searches |
| A region grows only for a residual that its search has seen, and shrinks if that adds no doubt | Mean region 250 to 185 buses. It had grown whenever a new fault followed a conclusion. |
| A multiplier for the balance of a bus with over six branches | `case9241pegase`: the worst region 16 million to 83,000 block products, the mean search 98 to 26 ms, with identical conclusions |
| A weak hypothesis wakes neighbours only when it is found twice, and only its own area wakes them all | The storm's first 9 s: 1,870 to 1,237 searches, wakes 1,049 to 327 |
| Routine refreshes run last | `field_activsg10k` with half the idle time: 14.2 to 12.8% unknown |

A search is about three times cheaper at equal results, not the ten times that were the goal. Meanwhile the alignment of old readings
added 40 to 80% to it, and protection levels, minor rivals and bounded openings took a conclusion from 13 to 17 solves. The profile is
now flat: the factorization and its inverse take a quarter, and no Python function a tenth.

## Overload

A residual that waits 0.75 s was already withheld. With a tenth of the idle time that its searches need, `field_small` still showed a
critical sensor's 7,615 MW for -1, the openings and zeros of a rebooting gateway, and de-energized buses whose live readings a stale
conclusion discarded. None leaves a residual. The counts are of values, positions and buses that were wrong for longer than their limits.

| What an overdue search withholds | `field_small`, 0.1 steps per ms | `field_activsg10k` | Unknown there |
|---|---|---|---|
| Only residuals | 17 | 39 at 0.2 steps per ms | 3.5% |
| Also every step, discarded reading, freed branch and waking tie | 20 | 4 at 0.2 | 31% |
| Also new openings and buses that read as de-energized | 0 to 2 | | |
| Only unpredicted steps, waking ties, openings and those buses (adopted) | 1 to 2 | 5 to 17 at 0.3 | 14% |
| The same without the ties | 2 | 7 at 0.3 | 8.5% |

The last two rows differ by less than two runs of one variant do. The ties stayed, because a neighbour that discards its side of a
conflict leaves the faulty reading without a residual.

On a cluster the attempts of the large field scenarios ran back to back, 100 ms apart, and left the searches less than half of each
worker. With the wide rule, `field_activsg10k` and `field_pegase` then had a coverage of 0.61 and 0.48. So the sequencer starts attempts
220 ms apart while a worker reports a backlog; at 250 ms they would take more rounds. In a replay of the storm with 0.25 steps per
ms, only the cold start counted as a backlog.

A search could also start only if its own worker and every worker with a part of its evidence had idle time before the next frames
arrived. Otherwise the evidence was discarded and requested again, which used up the idle time that there was. A worker now sends what it owes
when its attempt ends, and starts up to three searches before it loads frames. Neither change has been measured on a quiet cluster.

## Wrong guesses

- **That lateness caused the false values.** With unlimited searches `field_small` had the same longest one, and 1,220 false values
  instead of 1,370. Most were faults of the hypotheses.
- **That leaner kernels would halve a solve.** Columns have 7 blocks on average, and the old and new code take about as long for them.
- **That a linear trial is reliable whenever it is far outside the margin.** It is, from a point that the readings determine. Where the
  best explanation discards a gateway, its point is arbitrary there, and the trial that restores the gateway looked hopeless for ever.
- **That a rival's cost is its parent's plus the predicted change.** The parent had converged elsewhere than its analysis was linearized.
  With that corrected, a shunt's own sensor is a plausible rival as intended, so the injection is now centred on the likelier of the two.
- **That remembering challenges would spare most of them by itself.** It spared none at first: every new weak sensor made its cluster, and
  the set of all faults, due again.

## What remains

These are replays of seed 2 with `--interval-ms 220` and 0.6 steps per ms, which is more idle time than a worker of the storm has.

| | Workers, seconds | Searches for each area and second | Unknown | Longest false value |
|---|---|---|---|---|
| `field_activsg10k` | 4, 16 | 2.0 | 3.2% | 1.24 s |
| `field_pegase` | 4, 16 | 1.7 | 7.9% | 1.55 s |
| `field_storm` | 8, 10 | 0.45 | 24% | 1.49 s |

`field_storm` still gets about a quarter of the searches that it needs, and alignment takes half of their time. A pocket smaller
than the region, and one search for the areas that share a fault, are untried. [Search throughput](search-throughput.md) continues this note.
