# Past states: right, and in time

## Problem

A live version may be false for 1 s; a past state may never be, because it is stored for ever. It must also take under 2 s.
The first design estimated the whole grid for each query, from two frames, and searched until everything was explained.

| That design | Measured |
|---|---|
| Random instances with an error in one of two past states | 27 of 900 |
| History p95 in the storm; in the large field scenarios | 14 to 21 s; timeouts |
| Core-seconds for one state of the storm | 1.6 to 2.2, and 1.2 more in another model than the last |
| Queries that failed across ten model changes | 40% |

The errors were of two kinds, about equally many. Either the live version was right or unknown, because it had seen the steps one by
one; or both were wrong, in the first second after an event, when the readings mix two moments.

## Where the estimate comes from

| Option | Result |
|---|---|
| Replay the live estimator over the preceding seconds | Not built: a solve and a scan for each frame, and it removes only the first kind. |
| The whole grid, with a budget of solves | Built first. It bounds the time, but still takes over 1 s without any search, and a cold start cannot repeat in one attempt the searches of many seconds. In a field scenario, most areas need one. |
| Store each version's conclusions, as starts | Not built. It adds work and bytes to every live attempt, ties a stored format to the search's internals, and leaves the whole grid's solve. |
| Only the requested areas | Not built. Two answers for one (T, K) would disagree on their ties, and one query in ten is for the whole grid. |
| Copy the version for areas without a changed reading | Refuted on paper: in a storm every area has late readings, and a seam between areas loses every tie on it. |
| **The last version before T, and an estimate of the buses around the readings that it does not fit** | Chosen. |

The estimated part is a `System` of its own (`excerpts.py`), built for the query and then dropped. Nothing is kept for a model, so a model
change costs a history node nothing. Its areas are the original ones, because the estimator guarantees P11 only for its own ties. That is
the main waste: a site of five hops touches about five areas of 17 buses, and an area costs 5 ms whatever its size.

**Which readings are new** could be decided exactly from the base's own frames. That is a third scan, through blocks that its cut divides,
so readings are compared with the base's values instead. The price is false alarms: bursts of noise, and readings that the base had and
discounted. They cost time but rarely the answer, because later versions rank real changes first.

**Merging.** Buses that a difference, a tie or two zero injections connect take their values from one source. The injections at the seam
absorb what noise leaves. At first any adopted reading made the estimate prevail. Requiring that it also knows no less than the base, unless
the base is known to be obsolete, took coverage from 0.917 to 0.919. That lost a load step of 2.5 s whose readings were all late, because no
later version showed it ([the independent check](independent-fault-check.md#the-check-of-030)). A reading that the estimate fits, and that is over
6 sigma from the base, now makes the base obsolete too.

**The frames of 4.5 s earlier** show steps and repeats. With a base they gain little: without them the errors in 2,100 past states stay at 3,
and coverage falls by 0.003. They double the scans, so they are read only for small grids and for outages.

**What is lost.** A late reading within the noise changes nothing outside the excerpt. It used to lower the flows' RMS error by 5%.
A change since the base that no reading shows by 4 sigma is missed, as a live version misses one that its sensor does not report.

Wrong guesses:

- *Without a base, estimate the whole grid.* The benchmark's probe sends one reading with a time three days ago. All 300 silent areas
  then asked for a search, 178 of them exceeded the budget, and the reading was withheld: a violation of P9, after 4 s. It now takes 0.1 s.
- *A base over 2 s old is useless.* On an overloaded machine versions are that far apart, so every query became a whole estimate just
  when there was no CPU. Such a base now serves up to 5 s, with sigmas that cover both sides.
- *One budget suits all.* With 600 solves a whole estimate of the storm left up to 12% unknown, so it grows with the required buses.

## Hindsight

The published versions hold the result of a replay, and of hindsight, for the price of decoding them. The [first test](../experiments/nearest_version_hindsight.py) covered the *nearest*
of the versions at -1.2, +1.2 and +5.5 s, and removed 46 of 75 errors. Its lesson still holds: versions rarely contradict a false value. They are
unknown or wide there, and must not count as agreement. It failed where one of three versions shared the error, and it left out whole areas
near any reading that the versions lacked.

Errors in 2,100 past states of 700 instances (seeds 0 on; a third have a K within 2.5 s of T), on versions of which 3% had a false value for over 1 s:

| Rule | Errors | Coverage |
|---|---|---|
| None | 74 | 0.918 |
| **Cover both versions of one side, at 1.2 and 3.6 s** | **12** | 0.912 |
| The pair at -1.2 and +1.2 s confirms too | 13 | 0.913 |
| 1.2 and 2.4 s | 15 | 0.914 |
| -3.6, -1.2, +1.2 and +5.5 s | 11 | 0.912 |

Live coverage at the same times was 0.916. These shares count every value, also those that no reading determines.

- Where neither side is known throughout, covering the known versions kept 1.2% more of `field_storm`, but left 16 false values in four
  states instead of 8. Such a value is now unknown.
- Half a version's sigma was not enough where the live estimator had widened it on purpose. Its excess over the past sigma counts in full.
- Windows would make a reclosing cycle unknown, which is what history is asked for. A position is therefore confirmed by its measured
  flow, and refuted by a later version that has the *same report* and does not believe it.
- A silent gateway's last readings looked like late ones, because the versions had withheld them. They count as unseen only if the
  gateway has since reported up to T.
- Always covering both sides would remove errors that the live estimator held for seconds and then corrected. It was not built: every flow
  would be wide in the seconds before a trip. Covering both only where a later version rejects the sensor removed one error of 8.

On 700 other instances (seeds 1,000 on), 3 of 2,100 past states had an error. In each, the versions held it for seconds, or K ended before they corrected it.
For that last kind, the next version now confirms a position only once K is 1.8 s past T. With a later live estimator and 900 more instances
(seeds 3,000 on), 6 of 2,700 past states had an error, and coverage was 0.939 against 0.942 live. The live versions held each for over 2 s.

In 250 of those states, the flows' RMS error over that of the base had a median of 0.99 and a geometric mean of 0.85. One in twenty was
over 1.17 and the worst 8.2, so a revision is not always an improvement; the cause was not examined.

### An outage after the past time

For 1.2 s after a model change, past states withheld up to 9 of one gateway's 12 voltages as `contradicted`. The removed sensors, which were suspected first, played no part.
The recorded inputs of those queries showed that the base, the estimate and the version at +1.2 s all had the voltages. But the earlier versions were of another
model, and the gateway had gone offline before +3.6 s, so neither side knew them throughout. In 0.4.0 the exemption of checked values had mostly hidden that.
It [now ends](final-checks.md) where a reading is nearer to an adjacent version, which noise alone decides for about half of them.

| Option | Result |
|---|---|
| Restore the exemption | Not built. It loses the fix of 460418, and one noisy reading within three branches would still withhold the value. |
| Cover the known versions wherever neither side is complete | Refuted above: twice the false values |
| **`no_evidence` in the last version refutes nothing; the next one then confirms a measured value that is not `critical`** | Chosen. Positions have the same rule. |

The same queries on a restored cluster then had all 12 voltages, and a new upgrade from 0.4.0 passed its 864 checks of P9.
Generated instances with an outage and a second fault were queried 1.4 to 3.2 s before values lost their evidence, without the earlier
versions. In 190 past states of 32 instances, the known values rose from 207,184 to 211,127, and none was false before or after. That sample cannot show a rare error.
Inferred and `critical` values stay unknown there, as in 0.4.0: the next version may rest on the gateway's last readings, and share their error.

## The scanners

Across model changes, 31% of the queries still failed, now waiting for frames. The cause was found by reading the code, not by a trace.
With two scans for each query and a layout to build for most, a scanner had no time left. Requests to summarize were dropped while scans
were queued, so new entries left the ring without a summary, and each later scan of their time read all 24 s of entries from the disk. Summarizing now gets as
much time as the last scan took, and a scanner keeps more layouts than three.

That, and the single scan, left 8 failures of 160, all after one log node was killed: its new scanner had no summaries, and frames took up to 15 s.
Summaries are therefore named files now, which the next scanner adopts. With eight layouts the largest node had 1.9 GiB, so there are six.
Neither change has been measured at full size: the one run for it, on a disturbed host, did not end within its 330 s. While the node is down, another replica still scans without summaries.

## On a cluster

Single runs on a 32-core machine that also generates the load. The stages are medians, in seconds.

| Scenario | Scans for a state | Frames | Estimate | p95 | Errors in past states |
|---|---|---|---|---|---|
| `storm`, with the probe's whole estimates | 2 | 1.12 | 0.78 | 7.8 | 0 |
| `storm` | 1 | 0.54 | 0.33 | 2.7 | 0 |
| `storm`, three later runs | 1 | | | 1.26, 1.44, 1.66 | 0 |
| `field_storm`, with the probe's whole estimates | 2 | 1.37 | 1.57 | 13.1 | 13 |
| `field_storm`, while the host withheld 4.3 cores and live freshness had a median of 5 s | 1 | | | 10.7 | 28 |
| `model_changes`, with the probe's whole estimates | 2 | 2.26 | 0.56 | 50 of 160 failed | 0 |
| `model_changes` | 1 | 1.04 | 0.32 | 29.7; 8 failed | 0 |
| `field_small`, `field_radial`, `field_parameters` | 1 or 2 | | | 1.28, 0.46, 1.61 | No false value |
| `field_activsg10k`, `field_pegase` | 1 | | | 1.06, 1.05 | No false value |

The tail of the storm's 2.7 s is in the frames and the store (2.35 and 1.8 s at most), in a run whose live freshness had a p99 of 1.6 s too. Of a scanner's time
for a query, a third is the table and a sixth waits for the disk.

## Contradictions beyond the budget

A brief late step that no version had seen ranks last among the candidates. Beyond the budget, the base's value stayed `observed`
against its own reading. Withholding only that value and the inferred ones at its bus left flows further away false. The base's
analog values within three branches are now withheld. In seven past states of a storm replay (seed 8), that changed the unknown share by less than 0.0001.

## Where a query's time goes

On one shard with the storm's load and a query a second, the scanner takes 0.43 cores: 0.21 for the queries, 0.14 for summaries and 0.05 for the breaker index, which decodes each entry
a second time. At 38,000 buses a history node needs about 0.8 s for a state on a busy machine: 0.3 to estimate some 40 areas (0.12 of it to build them), 0.23 to decode five versions, 0.2 for the
comparisons and 0.07 to encode. No line has over 8%.

A block's summary took 0.3 s and could not be interrupted, and after each scan the summaries got as much time as it had taken. A state's second scan therefore usually waited for them.
A scan now interrupts a summary within one entry, four times in a row at most.

Not built: handing the summary's decoded breaker reports to the index (0.2 cores in the storm), and decoding the four surrounding versions only in the areas that need them.

Six full storms after this change had a p95 of 2.7 to 8.7 s, on 1.05 cores of history nodes, so the target of 2 s is still missed.
