# E2: A gateway that froze with noise kept a tripped branch closed

[Gateway disputes](../gateway-disputes.md) and [lasting faults](../lasting-faults.md) continue this note.

**Closed.** Of 140 instances from the seeds 720000 and 721000, six have a wrong answer, and each has a twin without a fault. That of 720053 had missed by 0.01 sigma, because the fit stopped too early.

Partly fixed. **Found by** the generated instances: 13 of the 17 wrong breakers among the seeds 200000 to 201999.

| Mechanism | Seeds | Fix, in `explanations/freezes.py` |
|---|---|---|
| The cost of a failed gateway grows with its readings, so one impedance, load or meter explained the misfit more cheaply. | 320044, 320136, 201368 | Such a fault that begins with a change has the unresponsive gateways nearby as rivals, at any cost. |
| A status was doubted, but the same gateway's frozen readings confirmed it, or kept the buses behind it live. | 200918, 200735, 360002 | A gateway with a doubted status that has reported since without a change is distrusted. |
| A neighbouring area found the freeze, but the gateway's own area fitted the steps with events, and kept its readings. An unrelated change of the alignment made the wrong breaker last 5.8 s for 4.9 s; it is now 4.5 s. The fixes of X9 and X10 were suspected first, wrongly. | 6, with `--networks synthetic120 --fault-counts 1` | An area's evidence lists the freezes that it has found, and the gateway's area grants them. |

The seeds from 320000 need `--faults frozen_with_noise --fault-counts 1`, and all need `--networks held_out`. They were used to develop
the fix, so those networks are no longer held out.

**Failed attempts.**

- Distrusting a gateway for an opening that only the alignment or the schedules suggest blamed a good one for the rest of the run (330076: coverage 0.950 for 0.994).
- The false openings of a restarted gateway discredited its neighbours (200378: 0.591 for 0.836). The far end must now be trusted, and a step must confirm it.
- The first version distrusted the neighbour of a gateway with a burst of noise, whose steps are revoked, and failed `test_bursts.py`. A noisy reading is no longer a symptom.
- In 200114 the gateway is found during a blackout, and fits again after the restoration. Keeping any failure that had lasted 0.75 s passed only while the search found it early enough, so that was removed.
- Passing on every freeze that a neighbouring area considers also distrusted the good gateways beside one that had been found (seed 5 of `synthetic120`: coverage 0.930 for 0.970).
- Forgetting a large misfit sooner did not help 201900, where a transient at the start hides the onset of the fault.

**Test.** `tests/estimation/test_unreported_trips.py`.

**Result and cost.** Of 40 new instances with only this fault, from seed 360000, 6 failed against 8 before, and 4 had a wrong breaker for
over 5 s in both. One of the four, 360002, was fixed afterwards. Their coverage was 0.961 against 0.963. A distrusted gateway's values
are unknown unless its neighbours determine them.

**Pairs of states.** The first state is the true one 5 s after the trip, with noise-free readings, and the frozen gateway's from the start of
its freeze. The second is the reference estimator's fit of those readings with the branch closed, so it has no fault at all.

| Seed | Largest difference of a reading, in sigmas | Sum of squares | Verdict |
|---|---|---|---|
| 200304, 420001 | 0.0, 0.5 | 0, 1 | Undecidable |
| 201254, 420016, 420052, 201748 | 1.1, 2.2, 2.8, 1.3 | 29, 21, 23, 43 | Each reading is within its noise. Averaging over time was not tried. |
| 360014 | 2.2 | 121 | Decidable from all readings together |
| 200019, 200931, 200228 | 10.6, 15.0, 11.3 | 583, 1542, 201 | Decidable at the nominal sigmas |

**The checker does not exempt some of these, by a defect.** Its reference replaces the meters of a bus without injection by a constraint with a
sigma of 0.001 MW. For a more accurate meter, `Pocket._estimate` then takes the floor of 1% as the residual's variance. In 201254 the only
contradictions are two such readings of 0.00025 and 0.00024, with a sigma of 0.00025; those of 200304 are at such meters too. The checker was left
unchanged, because the correction would exempt more.

**Still open.**

| Seeds | Observation |
|---|---|
| 200019, 200931 | The gateways that show the trip are noisy, so their steps are revoked and their misfits are no symptom. |
| 200532 | A feeder of 0.014 MW trips near a load that the model lacks. |
| 360014 | All gateways scan, and the misfit is found after 6.7 s. |
| 360006 | The two readings that show the trip are blamed as faulty sensors. |
| 200228 | The gateway scans every 10 s, and is found after 8 s. |
| 200114, 201900 | See the failed attempts. The second passed in the last run. |
| 200608 | The other end's status is stuck too. |

A check with correct telemetry found a good scanned gateway distrusted after only one end of an unmeasured line had opened
(`run_rapid_sequence(586)` in `tests/estimation/test_switching_sequences.py`).

The suspicions are not in a checkpoint, so a worker that takes over the area must find them again.

**An attempt that was not adopted.** The sensors that show a trip can be blamed instead: as bad meters (360006, 420004), a noisy gateway (420013)
or a false opening (420006). A later change can also clear a gateway that was found (422072, 200912). Giving those faults a freeze as their rival,
and keeping a gateway distrusted for 13 s once it was blamed for 2.35 s, mended all six. But of 50 other instances with this fault, from seed
420100, 9 had a wrong answer for 10, the false value of 420112 lasted 2.3 s for 1.1 s, and the coverage of 420140 fell from 0.953 to 0.905. The mean
coverage fell from 0.9571 to 0.9562, and with correct telemetry from 0.9864 to 0.9856 (32 instances).
On 150 more, from seed 430000, both forms had 11 with a false value and 7 with a wrong breaker. The exempt instances fell from 24 to 17, and the coverage
from 0.963 to 0.961.
