# A console that is no more certain than the estimate

A trial of 0.2.0 in a browser found screens that misled. Each had a cause that other screens shared.

## Loss of telemetry

With every gateway silent, versions are on time and empty, so the header said LIVE. The API could have asked the log nodes, as `/v1/gateways`
does, but that answer belongs to no version and is not reproducible. Workers now record each area's silent gateways in its part, at the cost
of one comparison per area. An area also counts as silent if none of its voltages is known, which covers gateways that send only bad quality.

## Lists beside the picture

A failed poll used to discard its value, so that an old list could not look current. That turned a failure into an empty list, and unmounted the
form in which someone was typing. A request that hung kept the old list for 30 s anyway. Now the value stays, turns grey and states its age, on the
page's own clock. Ages are computed from the cluster's time at each render, never stored as text.

## What-ifs

The result was drawn over the map, and every other view still read the version. Teaching each view about simulations would have missed
the next one. The decoder now writes the step into the state, and relabels every other value as `before`. The result has flows only for its last
step: flows for each of 200 steps would be megabytes.

## Revisions

"As known now" compared a live estimate, which has a memory, with a past one, which has none. Sharing their rules removes most of the difference but
cannot remove all. A value is now listed only if it also differs from a control: the past estimator on the shown version's own readings, 1 µs earlier,
because at the as-of time itself the API returns the published version. It costs a second past state. On 13 versions of the demo, each compared with its
successor, the plain comparison listed 5 values and the controlled one none.

## Event times

Treating every change as an interval since the previous report would have blurred ordinary events by up to 10 s, the integrity period. The batches'
reported intervals say exactly when a gateway could have missed a change, so the breaker index now keeps them. On the demo, 30 of 34 changes of on-change
breakers kept their exact time. A periodic sensor's change always has an interval.

## An hour's trend

240 points from 72,000 versions at 38,000 buses (`experiments/measure_trend.py`), on a machine with a load average of 13 to 27:

| Option | Reads of the log | Time |
|---|---|---|
| The version at each exact time, 8 points at once | 1,930 | 2.9 to 4.3 s |
| Any version within half an interval (chosen) | 830 | 1.4 to 1.8 s |

The guess was that latency, or the 240 keyframes, would dominate, and that concurrency would suffice. A read took 11 ms whether it had 3 kB or 180 kB: the
log node was saturated by the cost per read. Three quarters of the reads were manifests on the way down the tree of ancestors. The 0.2.0 code, which made the
same reads one at a time, was not measured. On an idle machine the chosen option also takes 1.4 to 1.8 s, so other load was not the cause; during a storm it was not measured.

## Search

Normalizing 200,000 names on the first keystroke blocked the page for 1.6 s on a busy machine. Each kind's names are now one string, built in the
background after the model loads.
