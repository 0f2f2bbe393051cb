# Node-breaker substations

## Problem

A utility's model has about ten switches and ten nodes for each bus. As couplers they made a version nine times as expensive, one closed ring
blanked a substation, and RAW, CGMES and XIIDM files could not be read. The target was 380,000 switches on the full grid at 1.3 times a worker's CPU
time, with wrong statuses detected as at branch ends. [The user guide](../docs/substations.md) has the resulting rules.

**The estimator meets that target and the whole version does not.** See [Cost](#cost). [substation-cost](substation-cost.md) and [switch-statuses](switch-statuses.md) continue this note.

## Options

| Option | Result |
|---|---|
| Every switch as a coupler | No new code, but every solve and search has ten times the unknowns. It remains as the *expanded* form of single groups. |
| Reduce at import only: one node and one breaker for each bay | Three to six times the rows, since busbar selection must stay in the estimator. Nodes and series switches have no published state. |
| Rewire an area inside the estimator, with spare buses | The least work for a split, but the boundary system, the regions and the evidence all assume fixed tables. |
| An automatic [model change](model-changes.md) for each split | 13 s and 13 MB each at full size |
| A switch table beside the branches, with its own published rows | The smallest versions. About 60 readers of `breakers.branch_index` would need a second case. |
| The stored model stays node-breaker, and a wrapper reduces frames and expands states (chosen) | Telemetry, crew reports, model changes, what-ifs, exports, the simulator and its checker needed no second case. The hooks are `create_estimator` in the worker and offline, and `history/substations.py`. Every node and switch is a published row, which is the cost. |

What the wrapper decides when:

| Time | Work |
|---|---|
| Once for a model | The groups, their sections under normal positions, and their terminals |
| Each attempt | Connectivity inside each group. A bay's switches become one breaker report. A transfer between joined busbars changes nothing. |
| On a split, a crew report or a suspicion | A new reduction with that group expanded. The workers agree on it by an all-gather that keeps no state, so a restarted worker needs no history. |

The new columns (`switch_kind`, `source_id`, `is_manual`) are stored only if used, so earlier models keep their hashes.

## What failed

| First attempt | Observation | Now |
|---|---|---|
| An expanded group as plain couplers | The estimator blames the line's end, so a stuck series switch stayed `observed` | Bay breakers remain in the expanded form, and `expanded.py` passes their doubt on. That replaced a latch of doubts carried over a rebuild. |
| Doubt every switch on a loop through a doubted bay | Whole rings were unknown | The doubt stops at the next node that another terminal needs |
| A ring's node with a load counted as a terminal | The wrong component was taken for the bus | Such a node is scored separately |
| Publish an expanded group at once | Its first version showed a stuck coupler as closed | It settles for 750 ms |
| Nodes without equipment inject 0 ± 0 | False for 22.8 s under a load that the model lacks | Every node's sigma covers the section's remainder. A significant remainder is unknown, since its node is. |
| Expand on every suspicion | 253 ms of CPU per attempt under field conditions | At most every 10 s: 117 ms |
| Rebuild within the attempt up to 1,000 buses | A gap of 989 ms at 900 buses | Up to 300 buses; in steps above |
| History expands only on a split | A late voltage reading on an isolated node changed nothing (P9) | It also expands where that could determine a value |
| Inline the kernels' helpers | Expansion 20.4 to 12 ms, reduction 4.9 to 3.4 ms | Kept, although compiling takes 43 s in place of 28 s |

## Cost

`python -m benchmarks.measure_substations` alternates both grids on one worker's share of the storm: 4,750 buses, or 46,172 nodes and 47,163 switches, reduced to 5,225 buses.
Median CPU time for a version, on a busy machine:

| | Estimator | Reduction | Expansion | Encoding | Total | Size |
|---|---|---|---|---|---|---|
| Bus-branch | 26.5 ms | | | 2.7 ms | 29.4 ms | 0.06 MB |
| Node-breaker | 27.9 ms | 2.6 ms | 7.8 ms | 12.9 ms | 52.9 ms | 0.24 MB |

That is 1.8 times, without searches.

`asyncio.run` formats its task's result, so the benchmark's task must not return the states: that distorted the first measurements.

The expanded state has 8.7 MB, so writing it once takes 1 to 2 ms. At full size (376,348 switches, 41,865 reduced buses), the groups take 773 ms once. A rebuild takes 512 ms
for the reduction, 87 ms for the estimator and 347 ms for a worker's 38 areas. `scenarios/storm_substations.toml` has not been run at full size.

| Check | Result |
|---|---|
| Replay, 900 buses, 2 workers, with splits, transfers and a gateway outage | No violation; coverage 0.985 to 0.996; error ratio 0.8 to 1.4 |
| Replay of scaled field conditions | 3 false voltages of 1.06 s; the bus-branch grid had 2 of 3.9 s |
| A cluster on 900 buses, with 200,000 readings/s | No violation or false value; freshness p99 234 ms, coverage 0.991, error ratio 1.22. It misses the target for good sensors that are flagged; the cause is not known. |
| An earlier run of it, with what-ifs and past states | What-if p95 3.6 s, past state 1.9 s, and the P9 above |

## Import and `model check`

pypowsybl runs in a child process, since it loads a runtime of its own. Its call for internal connections takes 0.55 ms for each voltage level, so they are read from the XML.

| File | pypowsybl alone | `model import` |
|---|---|---|
| XIIDM, 1,040 nodes | 3.0 s | 4.7 s |
| XIIDM, 30,400 nodes | 3.5 s | 6.3 s |
| XIIDM, 304,000 nodes | 8.6 s | 20.4 s; the target was twice pypowsybl's time |

`model check` runs the estimator on exact readings, so that it cannot disagree with the published labels. Its unobservable buses equal those of a dense Jacobian on 12 cases.
Its critical sensors are a superset of those by rank, since losses give a rank that no real meter could use. It takes 9.9 s on the stored system of 304,000 nodes and 114,000 sensors.

## Independent check

A CGMES ring of 20 double-busbar substations ran on a cluster with two workers. It had a transfer, a split with a worker killed, a stuck disconnector, a stuck coupler,
a hand-operated coupler with and without a report, a trip behind a silent gateway, and a model change. No error lasted beyond 0.9 s of as-of time, and 14 past states had none.
About 120 random operations with wrong, invalid or missing statuses on case30, and replays of `field_small.toml` with `substations = "mixed"`, found these:

| Fault | Cause | Now |
|---|---|---|
| A dead, idle busbar behind a stuck status was shown as live, for good | Rejecting its voltage sensor fits as well, and the estimator has no rival for a switch without a flow | `doubt_dead_stubs`, in both forms |
| A running generator was shown as de-energized | Only an assumed closing joined it to a dead busbar | `withhold_assumed_outages` |
| In an expanded group, a load that the model lacks was at the wrong node for 2.4 s | The estimator names one node, and the others inject 0 ± 0 | The component's unmetered injections and its switches' flows are unknown |
| False flows in a loop through an unknown switch, for 1.6 s | The estimator solved with the switch open, and withheld only its position | The loop's flows are unknown |

With the first, third and fourth, the replay's violations fell from 12 to 7 (seed 1) and from 25 to 6 (seed 2), at the same share of unknown values. Seed 3 had 47 before.
