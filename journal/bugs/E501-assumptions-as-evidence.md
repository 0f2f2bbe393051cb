# E501, E502, E512 to E514, W516, U501: an assumption counted as evidence

**Found by** independent, model-run tests on clusters, with correct telemetry and disconnectors without a sensor.

| ID | How it showed |
|---|---|
| E501 | Two outdated `open` reports in series: a feeder with 40 MW was de-energized, and its meter rejected |
| E502, U501 | After an unreported transfer, the open disconnector was `closed`, `inferred_from_flows` |
| E512, W516 | A correct crew report was overruled for good, and its switch shown in the opposite position |
| E513, E514 | A transfer without a usable status outvoted the coupler's meter: 64.5 ± 0.3 MW for -16.1 |

**Cause.** The estimator gets a normal position as a report, tests one branch at a time, and needs only one of several equal explanations.
Whatever it then concluded, or whatever flow the assumption implied, was published as inferred. A group's tables omit its metered
switches, so a loop through a metered coupler looked like no loop.

**Fix.** `topology/assumptions.py` runs on *switchyards* (groups with their metered switches), before and after the estimator, whatever the group's form.

1. Before: if a terminal has a measured flow and no path, the assumed and crew-reported openings on its possible paths are passed on as unknown.
2. After: a closing is inferred only on a bridge of the graph in which every switch without a status is closed, or from the switch's own meter; on a bridge, a terminal's meter must show the flow. An opening
   is inferred only if observed switches join both of its nodes to a terminal or a voltage sensor. Only such a position overrules a crew report.
3. Unmeasured flows in a loop with a switch of unknown position are unknown, and a meter in that loop is not listed as rejected.
4. A live node that hangs on an assumption is `critical`.
5. While the estimate needs an injection at a node without equipment, the crew reports that isolate an unmetered terminal are withheld.

**Tried, and wrong guesses.**

- Dropping only the assumptions first, and the crew reports if that gave no path, would keep a correct report in force. But after E501 the same
  readings keep an outdated one in force. Both are now unknown.
- Step 1 without an exception inferred a crew-reported coupler as closed, although a stuck status of a selector explains that flow too (an existing test). It now leaves to the estimator what one status explains.
- Step 2 first ran only in switchyards with a manual point. The new test of E513 then failed, although the cluster's script held.
- Step 2 first took any significant *estimated* flow as proof. The property test showed an unmetered line at 180 MW for 0, and a bank that was off (seeds 514, 447).
- Steps 1 to 4 left 16 of 16 directed cases de-energized in which the feeder had no meter, or its switches had sensors without a usable status. Step 5, and a review
  of every switchyard with a crew report, leave none.
- Step 1 first crossed no status. An outdated report in series with a stuck `open` showed a 94 MW load as dead (seed 393).

**Test.** `tests/topology/test_assumptions.py`, and `test_random_substations.py`, whose oracle flips up to two unreported switches wherever that changes no reading.
The cases of E501, E502, E512 to E514 fail on 0.5.0. The test of W516's series passes there, because it lacks the tracker that withholds the report; W516 shares
the failing case of E512 with an unapplied report. All cluster scripts hold.

**Cost.** See [the measurements](W505-outages-without-proof.md#measurements). In a double busbar with hand-operated disconnectors, their positions and flows and the
coupler's flow are unknown. A correct report that is entered more than 5 s before that of the other selector may stay withheld until it is entered again.

**Open.** An inference trusts fresh statuses, so a stuck one can make it wrong. One wrong report about an unmetered load beside an unmetered generator shows that load
as de-energized, flagged `critical` (`tests/known_bugs/test_assumed_switches.py`).
