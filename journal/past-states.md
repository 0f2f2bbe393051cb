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
