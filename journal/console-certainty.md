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

## Second trial, of 0.4.0

Model-run use in a browser found that several of the fixes above had moved a fault instead of removing it. Each new test fails with the console of 0.4.0.

| | Fault | Cause | Change |
|---|---|---|---|
| U201 | Under a resting pointer, new events went last, and after 150 s the list was blank | The order was held for as long as the pointer was on the list | It is held for 1.5 s after a movement, under a notice that counts the new rows. The guard against a click on a button that has moved stays. Never holding was rejected: it returns U2 |
| U203 | A group looked high and active because of an ended member | The mark took its state from one alarm and its priority from another | One order (active, priority, unacknowledged) gives both mark and position. An active alarm also shows its present value; a context passes the picture into the memoized list |
| U204 | "As known now" showed the grid from before a gap in the versions | It asked for the shown version's as-of time | It asks for the requested time, which links now carry. A banner says if a version is over 5 s older than that time |
| U205 | "0 revised", while values turned from unknown to known | The [control](#revisions) hid every difference that late readings had not caused | The control is gone, with its past state. The list answers "what differs", also for Q and injections, and no longer names a cause |
| U207 | A linked what-if lost its action when it was extended | The draft was separate from the displayed job | An empty draft adopts the job's actions and mode; another draft names what it lacks. Actions that a model lacks are announced |
| U208 | "The flows CONTRADICT" above flows that agree; "bad quality" for a suppression | One flag and one code each stand for several causes | The text follows the displayed flows, and the sensor's rejection gives the reason. A version does not say which reading contradicts a report, so the text cannot name it |
| U209 | A past version had no banner | Silence was read only in live mode, and a stored version's `stale_areas` describe its present age | Past views use the version's silent areas, and a new header field with those that had no frame. A shard that was unreachable from an API node is not recorded |
| U215 | A click on the map discarded a crew report | The text was in the form | It is in the store until it is sent, and a banner leads back to it |
| U218 | Three steps back moved one minute | Each started from the displayed time | They start from the requested one |

A step of a what-if now names why it sheds load (U217). Cancelling a job keeps the view, and any wait can be stopped (U216).

**Changed tests.** The test that "only new evidence is a revision" expected U205. It now requires at least the voltages that the API shows as having become known or unknown.
One section's title and one selector changed. `test_a_line_with_a_flow_is_not_drawn_as_open` read a live view once, and failed once at a load average above 100; it now waits for its condition.

## Independent check

Six browser tests had failed in a run on a busy machine, and load was not the cause. In five, the test gateways sent exact zeros, which no longer prove an outage. In the sixth, provenance took a
status from a rebuilt frame, which still conflicted with an overruled crew report. Both causes had been fixed since.

`test_what_if_survives_the_loss_of_its_api_node` did depend on load: it failed in one of two runs with four clusters on three cores. The page retries for 30 s, and the test restarted the only worker and the
only other API node within them. It now kills the node that receives the request, asserts that it did, and slows the page's clock to a quarter. Four runs at once passed, three of them in 37 to 49 s.
U201's test compared absolute positions, which a STALE banner moves, and U204's assumed that the gateways sample within 4 s. U216 has a test now.

The changed test of revisions asserts nothing if no voltage changes its label; U205's own test covers that case. The other changes are as strict as before.
