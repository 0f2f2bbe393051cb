# One status for each unit in what-ifs

## Problem

A version has a bus's injection, and a unit's status only where a sensor reports it. Release 0.4.0 decided reserve, voltage regulation and island supply by seven
separate tests (`is_stopped`, `is_idle`, `is_started`, `is_generating`, `is_consuming`, `is_confirmed`, `capped_rows`), each added for one finding. They disagreed:

| | Fault | Result |
|---|---|---|
| Z91 | `is_stopped` ignored a published `online` | 12 MW lost instead of 0 |
| Z92 | A stopped plant lost its capacity, but kept its setpoint | No violation at a true 0.92 pu |
| Z93 | A minimum output "proved" that the unit ran, although it holds only if it does | 0 MW lost instead of 50, without a warning |
| Z86 | Online at 0 MW and 0 Mvar, or offline: the same readings | A warning, but a range without the loss |
| U206 | Only units in `lose_generator` had their outputs varied | "157.4 to 157.4 MW" beside an output of 14.4 to 24.6 MW |

An injection within 4 sigma also counted as 0. That was safe only while sigmas were narrow, and the estimator now widens them after an unconfirmed change.

## Mechanism

contingency/statuses.py keeps two questions apart. *What is known* uses the version, declared capacities and 4 sigma. *What is assumed* may use schedules, and the
published value less at most 5% of the units' size. A wide sigma therefore turns a status unknown, and never an output to 0. All else follows from `is_online`. An unknown
unit near the change is reversed in a variant, which divides the published injections again. [The manual](../docs/what-if.md#unit-statuses) has the rules.

| Option | Why not |
|---|---|
| Reverse all unknown units | Most units beside a load are unknown (354 at 38,000 buses), so the variant would say little about the actions. 8 to 45 were relevant in four jobs. Argued, not run |
| Reverse statuses inside the two existing variants | It costs nothing, but there is no lighter direction: offline raises the loss of an island and lowers that of a lost bus. Argued, not run |
| Let any load explain any export, as first designed | A 500 MW unit beside 10 MW of auxiliary load would be unknown. A load now exports at most its schedule, unless that is negative or 0, which is how storage appears |
| Let every capacity bound an export | Importers use the schedule where a file has no capacity. That was the cause of Z86's second case |
| Stop every relevant unit in the offline variant | Stopping a static generator lowers the load beside it, and hides part of the island's loss. Only regulating and lost units stop |
| Keep the largest unit that an export needs | It is the mildest choice. The variant keeps units that regulate nothing first, and then the smallest that suffices |

## Check

tests/whatif/test_unit_statuses.py enumerates 6 kinds of unit, 7 neighbours, the true status, the model's, and whether the version has the status. Each of the 336 cases
runs four what-ifs against pandapower: an island, a lost substation, a weak supply and the unit's loss. A result must be right, or list the unit and cover the truth.
It found one fault in the first version: a pump beside a static generator counted as generating, because their bus exported 2 MW.

| Rule disabled | Failing pairs of unit and neighbour, of 42 |
|---|---|
| No status variants | 30 |
| No online variant | 14 |
| A published status is not known | 5 |
| A schedule counts as a capacity | 5 |
| A load counts as being at its schedule | 5 |
| Lost outputs are not varied | 4 |
| "No output" overrides a known status | 1 |
| Lost units that regulate nothing stay online | 0; the output range covers these cases |

The first enumeration had neighbours only at their schedules, and missed the two rules about schedules. It also accepted the listing of a unit with a published status, and
so missed the third row. Release 0.4.0 failed 27 of its 30 pairs.

## Other parts of a result

- **N209.** The checker found injections that a what-if had not listed. In a saved version of the overloaded run, three buses had a fresh voltage, behind unknown breakers whose
  last report was `open`. The base case followed those reports and left the buses without supply, so it omitted their load from the list and from any loss. In an island that
  the actions touch, the same cause gives `cannot_answer`. No assumption could energize a dead bus, but the converse rule was missing. It now closes the fewest unknown ends that supply an
  energized bus, and lists the injection even if none can. That version now has all three. Three further runs had no violation, but the old code showed it in only one of two.
- **Reported dead.** Such a bus is unknown, so its units would have kept it energized as an island. They are now assumed offline, unless a closed path leads to a live bus.
- **Lost generation.** Opening a unit's breaker leaves it running in an island of its own, so nothing was "lost". A unit now counts if it leaves the part of its island with most load.
- **Z78, rings of couplers.** An idle coupler's impedance changes no reading, so the split is undecidable. For any impedances with equal angles, the flow is a times the
  published one plus the flow of the remaining injections. That flow has no cycle, so half the sum of their magnitudes bounds it. Three values of a are intersected: 0, 1 and the least-squares one.
  A `null` in `flow_changes` was rejected, because a client of 0.4.0 could not decode the result at all. The bounds are a list of their own.
- **E22, line parameters.** An idle line's reactance changes no reading either, and a cascade is discontinuous, so no sample bounds it. The range is now always returned, and a branch is listed if
  30% more change in its flow would reach its pickup. Four jobs of 40 outages listed 1, 1, 16 and 42.

## Cost

38,000 buses, 2% of them hidden, 14 jobs of 40 outages, timed alternately on a busy machine. The main cascades had the same steps and losses.

| Mean CPU seconds per job | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.4.0 | 2.86 | 2.96 | 3.20 |
| With status variants | 4.16 | 4.39 | 4.85 |

Nearly every such job has a relevant unknown unit, and so a fourth cascade; building its case takes 0.19 s. A status sensor on each unit removes that cost. The storm was not measured.

## Limits

- The offline variant stops lost and surviving units together, and their effects can cancel. An island's only source has its own warning.
- Storage that is scheduled to charge, and discharges faster than that beside a stopped unit, still proves that unit online. Models do not tell storage from loads.
- Relays on a ring of couplers follow the fitted split.

## Changed tests

| Test | Change and reason |
|---|---|
| known_bugs/test_what_if_limits.py | Z86's test moved, and also asserts the lower end. Those of Z78 and E22 demanded the impossible; they assert that the bounds cover pandapower's flows, and that the branch is listed |
| Four that asserted `outcome_range is None` (test_noise, test_published_grid, two in test_study) | The range is always returned. They assert its values, or that it has no variant |
| Three that accepted any range (test_published_grid, test_study, test_ambiguous_inputs) | That would now be vacuous. They assert the warning, or the range's lower end |
| `test_a_variant_has_the_outcome_of_a_cascade_on_its_inputs` | The variant also changes lost outputs (U206), and so does its reference |
| `test_a_unit_that_runs_although_the_model_has_it_out_of_service_can_be_lost` | Its export proves the status, so it is no assumption. The test asserts the lost unit instead |
| `test_the_model_of_a_cluster_that_has_no_parameters_for_it` | Deleted with the client's fallback for clusters of 0.2.0 |

## Independent check

| Tried | Result |
|---|---|
| `OperatorClient` 0.4.0 against a running cluster: every query, export, override, alarm command and what-if, in a normal, a reported-dead, a de-energized and a partly silent state | All decoded |
| The JSON schemas of both releases, field by field | The new source `energized_bus` made 0.4.0's client and API nodes reject the whole result. Such an end now has `de_energized_bus`, and its position tells the two cases apart. A test pins every enumeration of 0.4.0 |
| An island that is reported dead, lost together with a live bus | A unit that the version had online was stopped, and so was an external grid. Neither was listed or varied: 20 MW lost of a true 40. The known status now wins, and the external grid is a listed assumption |

The changed tests are as strict as before, or stricter. The replacement of Z78's asserts a bound instead of a value within 5 MW, which no reading determines.
