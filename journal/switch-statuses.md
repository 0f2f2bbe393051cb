# Wrong and missing switch statuses

Continues [topology-processor](topology-processor.md), and closes T1, T3 and T7. [The user guide](../docs/substations.md#the-topology-processor) has the rules.

## Statuses that no meter contradicts

These are undecidable. `tests/topology/test_unchecked.py` shows for each that a grid without a fault gives the same noise-free readings within 0.01 sigma, and asserts the protection in both forms of a group.

| Wrong status | What it falsified | Protection | Why not more |
|---|---|---|---|
| `open` in a ring that is normally closed | Every flow of the ring | The flows stay unknown | |
| `open` for a bay's second busbar disconnector | The flows of both disconnectors and the coupler | They are `critical` | That is the normal state of every double-busbar bay, so withholding would remove most switches' flows |
| `closed` before nodes without a flow or a voltage sensor | Their energization and voltages | They are `critical`, with the status's age | The same holds for every idle bay |

The checker has no exemption for them.

## Faults that were decidable

| Fault | Cause | Now |
|---|---|---|
| False zeros for 1.1 s after a gateway restarted with zeros | Its zeros and open statuses agree with each other. The estimator distrusts the gateway, but the processor took the open bays of its loads from the frame, and the new estimator of an expansion had no record of the distrust. | `withhold_reported_outages`; an open bay of a distrusted gateway proves nothing; a group that is settling withholds injections and its terminals' flows too |
| A line or busbar behind an assumed opening was shown as de-energized | Two special cases covered only bays | `assumptions.py` replaces both: no outage rests on an assumed opening |
| An injection behind an unknown bay had a value (P11) | Its added bus was joined as if the bay were closed | It is unknown |
| T1: a sound gateway was disputed for 27 s after an expansion or a failover | Not the checkpoint, as the earlier note supposed. A dead line made every nearby live voltage a witness against its gateway, even across open switches. | Only buses that no open report separates are witnesses |

The other half of T1, contradicted switches at the far end of a line that a split idles, is the rule for any line without charging that is opened at one end. It stays.

`field_small.toml` with `substations = "mixed"`, replayed for 35 s:

| Seed | 1 | 2 | 3 |
|---|---|---|---|
| False values before | 0 | 5 | 63 |
| After | 0 | 2 | 10 to 15 |

Seed 2 has a line of 0.6 MW with both ends' statuses stuck; the nodes of its dead bay are shown as live, and `critical`, for 2.8 s. It is not shown to be undecidable.
Seed 3 has a gateway that freezes with noise (E2, up to 3.1 s), and a rebuild after which the new estimator needs 1.1 s to find a load that the model lacks again, as after any failover.
A replay of the storm on 7,600 buses had no violation.

Good sensors that were flagged, in a replay on 900 buses: 6.5e-5, against 1.3e-4 on the bus-branch grid and a target of 1e-3. A cluster on 900 buses, which had missed that target, had 8.3e-5.

## Crew reports that last until withdrawn

A hand-operated switch keeps its position for months, but an override ends after at most 7 days, and retention, moves and the reports' proofs all rely on that limit.

| Option | Result |
|---|---|
| No expiry | A shard would have to keep the entry beyond its retention, and every past state would scan without a bound |
| Change the normal position | A model change for each operation, and no author, reason or overruling |
| Log the report again every day (chosen) | No reader changes. A renewal is a function of the last record and the day, so every API node writes the same bytes, without a leader. |

A renewal is dated 3 days back and ordered by the time of the first entry, so that it never replaces a withdrawal that its writer has not seen. It keeps the report's state:
an overruled report stays overruled, and one whose state is lost never applies. Only switches without a sensor may have such a report.

## An independent test

A cluster of two workers ran `case30` with double busbars, and a client compared the newest version with the truth ten times a second.

| Tried | Result |
|---|---|
| Busbar splits and a joining, each as a worker was killed or paused, or a sequencer killed | No false value; a report until withdrawn kept applying |
| Such a report on a switch with a sensor; an invalid position | Refused, with the cause |
| Study cases of the split grid in all three formats | Their power flows have the true lowest voltage within 0.0001 pu |
| The demo on 200 buses, and three diagrams with single and double busbars | Readable, and the flows of the single busbars balance |
| A client of release 0.4.0, on a model of couplers | It [could not decode the versions](substation-cost.md#the-sparse-encoding); fixed |
| The coupler is closed again, and its report of `open` stands | T7: its 37 MW were shown as 0 for as long as the report lasted |

In T7, an open disconnector of either bay could carry the same flow if it were closed, so the readings do not exclude the report, and the processor doubts only those disconnectors. A stuck status sensor
on that coupler is doubted with them. Treating a report alike would withhold a correct one whenever a disconnector's status sticks.

That is now accepted, because nothing tells the two apart. `_doubt_parallel_switches` doubts every open switch that joins the same two parts as a doubted opening, and every series of
open switches without sensors that does. It changes labels only, and sets no `conflict`, so the report is not overruled and applies again once the flow ends.
Giving reports a gateway-wide hypothesis in the search was not tried: it would cost solves, and leave out the statuses of a second gateway.
`test_parallel_switches.py` has the coupler alone and with its two disconnectors.

T3's replay (seed 3, 11 to 16 s) has no violation now, and had been deleted. `tests/known_bugs/test_substations.py` replays two windows that still fail: the dead bay of seed 2, and false flows for 1.9 s
in seed 3, whose cause was not traced. Over 35 s, the seeds now have 2 and 24 violations.

## The causes of T3

Whole replays of both seeds, traced value by value, had four causes. The first guess, that the dead bay was undecidable, was wrong: the estimator had doubted it, and then ended the doubt.

| Wrong answer | Cause | Fix | Test |
|---|---|---|---|
| Seed 2: a dead bay was live for 2.8 s | An ended flow's breakers count as closed if the angles at the line's ends agree. That test allowed for noise only, and the opening moved the angles by 0.00007 rad, less than errors of the other lines do. | It has the same tolerance as the test for an opening | `test_small_ended_flows.py`. That listed three correct breakers as contradicted when a resynchronization ended their small flows, so angles that pass only the old test now leave the position unknown without a conflict. |
| Seed 3: ten values were false for 1.1 s after an expansion | The new estimator had no conclusion, and so none of its sigmas. The held sigmas spared zero injections, and a checkpoint lists only some values. | An adopted state's sigmas hold until the area's first search, which a doubted zero injection or parameter now requests. Held sigmas apply to zero injections. | `test_handover_sigmas.py` |
| Both seeds: a node's injection was 0 ± 0 beside a load that the model lacks, for 1.1 to 1.4 s | The section's injection had a sigma of 5 MW, but only the node of the known load got it | Every node of the section gets it, if it exceeds 1 MW and the meter's noise | `test_injection_doubts.py` |
| Seed 3: false flows for up to 3.3 s | A line trips between two frozen gateways, one of them with noise. Substations have no part in it. | None: it is E29 | `tests/known_bugs/test_substations.py` |

Giving the sigma only to sections with undecided positions fixed one of seed 2's two periods, so the rule has no such condition. A load step therefore widens its section's nodes until the next reading confirms it.

With these fixes and those of E31, H9 and Q101, the 120 held-out instances from seed 460000 have a mean coverage of 97.58%, for 97.59% before, and the same failures.
