# E2: A gateway that froze with noise kept a tripped branch closed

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

**Still open.** No pair of true states was constructed for these, so none counts as undecidable.

| Seeds | Observation |
|---|---|
| 200304, 201254, 360014 | A feeder of at most 0.4 MW trips, and no misfit lasts in the estimator. The checker's reference finds one at the meters of buses without injection. |
| 200019, 200931, 200532, 201748 | Discarding the gateway gains about as much as its redundancy, or no hypothesis is needed. In the first three a second fault is near. |
| 360006 | The two readings that show the trip are blamed as faulty sensors, because they have stepped. A frozen rival for every stepped sensor was not tried: it would distrust a gateway for each sensor fault. |
| 200228 | The gateway scans every 10 s, and is found after 8 s. |
| 200114, 201900 | See the failed attempts. The second passed in the last run. |
| 200608 | The other end's status is stuck too. |

A check with correct telemetry found a good scanned gateway distrusted after only one end of an unmeasured line had opened
(`run_rapid_sequence(586)` in `tests/estimation/test_switching_sequences.py`).

The suspicions are not in a checkpoint, so a worker that takes over the area must find them again.
