# False values in past states

## Problem

A live version may be false for 1 s; a past state may never be, because it is stored for ever. With the same search as live
versions, 75 of 1,216 past states (304 random instances, seeds 5,000 on, each within 4 s of its fault) had a false value or a
position that never was. There were two kinds, about equally many:

- The live version at that time was right or unknown, because it had seen the steps one by one. The past estimate has two frames.
- Both were wrong, in the first second after an event, when the readings mix two moments.

## Options

Replaying the live estimator over the preceding seconds would remove only the first kind, for a solve and a scan for each frame; a
query already misses its 2 s with one. It was not built. The published versions hold the result of that replay, and of hindsight,
for the price of decoding them. So each is treated as a rival explanation, and a sigma must cover the nearest.

Past states with a false analog value (63 without any test), and the shares of all values that became unknown or twice as wide:

| Versions | Rule | False | Unknown | Wider |
|---|---|---|---|---|
| The two beside T | Cover a version that disagrees | 53 | 0 | 0.3% |
| -1.2, +1.2 and +5.5 s | The same | 51 | 0 | 0.1% |
| The same | An imprecise version confirms only to half its sigma | 39 | 0 | 0.4% |
| **The same** | **An unknown one confirms nothing** | **20** | 0.06% | 0.7% |
| Both groups, each by itself | The same | 15 | 1.0% | 2.7% |
| All five as one group | The same | 27 | 0.05% | 0.4% |

The wrong guess was that the versions would *contradict* a false value. Mostly they were unknown or wide there, so the gain came from
not letting those count as agreement. Using the two versions beside T too would copy every transient unknown into history for ever.

An area with readings that no version had, or with a position that none had been told, is left out with its neighbours: there the past
estimate knows more, which is the purpose of history. With that, and with positions and energization, 29 of the 75 remain, and 0.04%
of the flows become unknown. In most of the 29 the live versions were wrong for over a second too, so the fault is in the search.

A state whose K ends within a second of T is not tested. It is the control of "as known now", and a control that inherited the
live version's unknowns would list them as revisions.

## Cost

With the search, the earlier frame and this comparison, the storm's history queries had a p95 of 13.5 s instead of about 2, over 5% were
refused, and history nodes reached 2.3 GiB. One query a second on two nodes leaves 2 s for each; beyond that the queue fills to its 10 s.

Five past states of the storm took 1.6 to 2.2 core-seconds each in one process on a busy machine, against 0.85 before. The guess was one
runaway cost. There was none: 11 to 31 searches took 0.5 s and nearly all found something, the one to three rounds after them 0.55 s,
screening 0.33 s, the first round 0.27 s, and labels, this comparison and encoding 0.2 s. RSS that grew by 23 MiB a query was the checker's, in the same process.

| Change | Gain by itself |
|---|---|
| Start at the published voltages and flows, without their verdicts | 420 instead of 776 isolated solves, about 0.13 s. The failures among 76 instances are the same. |
| Decode the versions and reset the tables while the shards scan | 0.16 s of latency: four versions at 0.032 s, and 0.03 s |
| Read K for its lag variances only if the version at T is unusable | One version's blobs |
| Compare the second and third version only where the first does not confirm | 0.043 to 0.02 s, with equal results |
| Ask whether an area can be solved alone only if it has a misfit | 0.05 s |
| Keep one row of each initial table whose rows are equal, and two matrix structures per area instead of up to eight | 1,016 to 927 MiB after 14 states. The structures, 0.25 MiB each, could grow by another 370 MiB. |
| Niceness 6 instead of 15, like the scanner | Not measured by itself. At 15, beside 55 busy processes on 32 cores, an estimate took 10 to 47 s. |

An [earlier prototype](bitemporal-history.md#the-estimate) of such a start had failed. `repair_start` rebuilds the angles from the flows, so voltages
without flows are no start at all.

Not built: recomputing only the searched areas after a search, for about 0.25 s. The exchange of topology moves the base of every area, so
it would need a second, partial form. Aligning the earlier frame to a period of the summaries would spare a seventh of that scan's readings.
