# One gateway's exact zeros never prove an outage

**Problem.** Many meters clamp small values to exactly 0. A bus that has lost its supply then reads like one whose input card has failed, or whose
gateway has restarted: exact zeros, and perhaps open statuses. "De-energized" is the one answer that can kill a crew.

Release 0.4.0 tried to tell the two apart by the flows that supplied the branch: whether they had stepped at the opening, whether they stepped
again later, and whether the other readings balanced without the branch. That took 541 lines, and each correction caused the next bug (X21, X31, X41 to
X45, X47, X51 to X54, X56, X61 to X63, X66, X67). A triage showed why: **X62 and X67 demand opposite answers for the same readings.** A feeder that
recloses behind a failed card differs from one that stays open, while an unmetered load rises, by 0.45 sigma in the worst reading; X61's two histories differ by 0.2 sigma.

**Decision.** An outage needs a witness that a failed card cannot fake: a low voltage that is not exactly 0, a second gateway's zero voltage in the same
island, or other gateways' open statuses on every path to a source. Without one, the bus is unknown with the reason `reported_dead`, and raises
`loss_of_supply`, so that an operator still learns of a real outage within a second.

## Options

| Option | Result |
|---|---|
| More rules about steps | Impossible, as above. |
| Believe the zeros, and withhold the bus after the solve (the triage's prototype) | It passed the 7 tests of X31, X61 and X67. But the estimate still uses the zeros, so it had to guess which injections had absorbed the missing flow. It could not see beyond its area, and 10 to 22 correct sensors stayed rejected in X21, X45, X51 and X66. |
| Remove the zeros from the frame before the solve | Not built. The proof often lies in another area, and the steps to zero are what discounts the older scans around a real outage. |
| **Discard them in every explanation** | Chosen. A search sees the neighbouring areas' raw readings, and the whole grid's solve derives what is still determined. |

`explanations/zeros.py` classifies the zeros. A gateway with an unproven outage loses only its exact zeros, its open statuses and its statuses at those buses; one whose readings
are all zeros, or that has stepped to zeros since its last other reading, is still distrusted whole. Its sensors are rejected only if the estimate refutes one of the zeros.
`network/outages.py` then sets the reason.

## What failed

- Doubting only the gateway's own statuses left the far end's stuck `closed` observed, which the old search had doubted because it believed the zero. The zeros may be true, so
  every unloaded branch that leads to the bus must be confirmed by flows.
- An outage upstream "proved" the zeros, and with them an `open` behind which the feeder had reclosed (X67). An opening that was unproven now stays so until its status changes
  or a second gateway reports it. Doubting every single-source `open` in a blackout would be simpler, but would hide the switching with which a restoration begins.
- A far gateway's reading of no flow used to prove an outage. At an idle bus it proves nothing (instance 371006).
- In instance 460119, the readings that refuted one gateway's inverted statuses were discarded with a restarted neighbour, and the statuses were believed again.
  Wrong statuses now outlast their evidence, as wrong parameters already did.

## Cost

A real outage inside one gateway's substation, with clamping meters, is unknown instead of de-energized, as are its breakers and an unmetered injection at the supplying bus.
A crew report of the open breaker proves it. The simulator's dead buses read noise, so its outages do not change.
Of the 61 instances with a restart among the seeds 460000 to 460799, two had a wrong answer before and none after. Their coverage fell from 95.99% to 95.64%, which
includes the [final checks](final-checks.md). On a cluster of separate processes, a trip, a reclosing behind a failed card and the card's repair gave `reported_dead` with its alarm, the same,
and a live bus, without any rejection.

**Limits.** Open statuses without any zero reading still de-energize a bus, with the flag `critical`. The reason does not cross a tie to a bus
that has no exact zero of its own: that bus is unknown without an alarm.

## Changed tests

The decision overturns these. Each now asserts exactly which buses are reported dead, that nothing is wrong and that no sensor is rejected.

| Test | Demanded before |
|---|---|
| `test_input_cards.py`: the unmetered coupler, the trip soon after a closing, the metered load step, the brief error of a supply meter | De-energized, on one gateway's zeros |
| `test_dead_buses.py`: the busbar case of the clamping meters | The same. The other case keeps its assertion, and has three new ones beside it. |
| `test_dead_buses.py`: the restarted gateway without other power meters | A rejection that no reading supports |
| `test_doubted_reports.py`: the radial trip in a feed without noise | De-energized, on one gateway's zeros |
| The expected failures of X45, X51, X56, X62, X63 and X66, now in `test_reported_outages.py` | The same |

Those of X21, X31, X61 and X67 pass unchanged.

## Independent check

On a cluster of separate processes with clamping meters, one gateway's zeros gave `reported_dead`, its alarm and no rejection, and two gateways' gave
de-energized. Both held in past states, after a worker's failover and after the gateways had been silent.

200 random timelines of the ring with a failed card varied the sensors, the areas, silences and failovers. **In 55, the live bus was de-energized in some version,**
mostly in one to four. The rule was only in the search, so it lapsed whenever a conclusion was pending or outdated: at the failure, at each return of a
silent gateway, and when the refuting gateway expired. A bus whose only zero was its injection also lacked the reason, and so the alarm.

`publication/unproven_outages.py` now tests the necessary part of the proof in every state, within one area. Without an exact zero beside a dead bus,
it costs one pass over the branch ends. Two of the 200 remain. One has no analog sensor at the bus or its branch, so there are only statuses. The other lasts one
version, and was not traced.

The changed tests are as strict as before, since each names the exact set of unknown buses.
