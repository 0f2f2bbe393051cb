# T3, X31: one wrong `open` showed live equipment as de-energized

**Found by** the property test of random substations (2 of 5,000 seeds), and an independent, model-run test of failed input cards.

**Symptom.** A status that is stuck at `open`, or an outdated crew report, isolated a load without a meter. It was de-energized, with the flag `critical`, while it was live.

**Cause.** Reported openings on every path counted as a proof. Beside an unmetered generator no reading differs, so no search can find the fault.

**Fix.** No estimator can decide this, so the label changes: such a bus is unknown with the reason `reported_dead`, which still raises `loss_of_supply`. An outage is confirmed by

- a dead voltage, or a meter without power at a load, to which closed positions join the bus; or
- for each opening towards a bus that may be live: a meter without power before a load, a second gateway or a crew at the branch's other end, or an inference from flows.

`publication/unmeasured_outages.py` checks the estimator's buses, and `topology/nodes.py` the isolated nodes of compact groups. There, a line's end needs meters that
would show its charging, since one wrong status would energize it without any active power.

| 250 unused seeds of random substations (627000), with the undecidable states: 1,000 states, 173,860 nodes | Before | After |
|---|---|---|
| States with a live node shown as de-energized | 9, in 4 seeds | 0 |
| Dead nodes shown as de-energized, of 1,371 | 636 | 349; 286 are `reported_dead` |
| Nodes with an unknown energization | 3.35% | 3.53% |
| Dead loads that raise `loss_of_supply`, of 310; live ones that do | 197; 0 | 198; 0 |

In a replay of `storm_substations.toml` on 1,900 buses, 7 of 18,369 nodes are `reported_dead` on average, and 18 de-energized.
The ends of a tripped line are now `reported_dead` if it has no voltage sensor and its charging is within the meters' noise.

**Options.** Requiring a dead voltage always would make every tripped feeder without a voltage sensor `reported_dead`, although its meter confirms the status.
Distrusting each closed tie to buses without a reading made the answer depend on the partition (`test_border_paths.py`); now that holds only for openings without a meter.

**Test.** `tests/estimation/test_unmeasured_outages.py`, and four seeds in `tests/topology/test_random_substations.py`.

**Open.** A wrong `open` before a metered load that draws no power. A wrong `closed` still shows dead nodes as live, and a stuck status can falsify an inferred position.
