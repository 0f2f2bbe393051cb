# W505, W514, W515: outages without a proof, and proven ones without an alarm

**Found by** an independent, model-run test on clusters.

| ID | How it showed | Cause |
|---|---|---|
| W505 | A live busbar behind a tie without a sensor was de-energized, with two high alarms | Two loads *of the model* counted as evidence, although no meter showed their loss |
| W515 | A line at 1.016 pu was de-energized at one end | Assumed openings were followed area by area, and the bypass was in the other area |
| W514 | A blackout of 100 MW raised no `loss_of_supply` alarm | One generator's assumed disconnector withheld every inferred outage of the component |

**Fix.** One rule in `topology/regions.py` replaces both earlier checks. Buses that known closings join to a dead voltage reading are proven. The other buses
that are not live form regions, bounded by known openings. A region that has a switch of unknown position, and that reaches a live bus or a source, is withheld.

Regions continue across ties. If any worker's last state had an outage at a tie, all exchange their regions after the solve; otherwise an attempt has no further
round. A tie whose far end is not described counts as a supply. That covers the first version of an outage, an area without a frame, and a worker of 0.5.0, which is left out of the exchange.
Treating every tie as a supply would need no exchange, but a radial load beyond a tie would never raise its alarm. A model without manual points skips the whole review.

**Test.** `tests/topology/test_assumptions.py` has a case for each that fails on 0.5.0. The cluster scripts hold. No cluster with workers of both releases was run.

## Measurements

`tests/topology/scenarios.py` draws substations on IEEE 14 with 30% or all of the disconnectors without a sensor, and four switching steps for each seed.
Seeds 200 to 1,199, which were also used to find the faults of the first fix, before the last two changes of [E501](E501-assumptions-as-evidence.md):

| | 0.5.0 | Now |
|---|---|---|
| Seeds with a false "de-energized" | 2 | 0 |
| Seeds with a wrong inferred position | 325 | 3 |
| Seeds with a wrong `energized` that is not `critical` | 324 | 1 |
| Live nodes that are known | 96.9% | 96.9% |
| Dead nodes that are known | 66.7% | 64.3% |
| Positions that are known | 67.3% | 58.6% |
| Flows of switches that are known | 52.7% | 31.0% |
| Flows of lines that are known | 98.9% | 98.9% |

The unused seeds 2,000 to 6,999 gave 4 with a wrong position, 3 with a wrong `energized`, and **6 with a false "de-energized"**, so the aim of none is missed.
Each of the six is `critical`, and rests on a wrong status or an outdated crew report beside unmetered injections (5197, 5209, 5930, 6738), or on a node without any power
(5144, 5410). A history without a fault probably fits their readings, by other loads or unreported switching. The oracle varies neither, so that is not shown.
After the next change, the unused seeds 10,000 to 14,999 gave 7 with a wrong position, 1 with a wrong `energized` and 5 with a false "de-energized". The last change fixes one
of those five (11286); the other four are `critical`, and rest on a wrong status or crew report.
With the final rules, the unused seeds 20,000 to 24,999 gave 4 with a wrong position, none with a wrong `energized`, and **2 with a false "de-energized"** (23349, 23701).
All six have a stuck status, and none was traced.
