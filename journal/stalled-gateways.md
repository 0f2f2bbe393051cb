# A frozen gateway with deadbands repeats nothing

**Problem.** In `field_pegase.toml --seed 2201`, cb-14006 was wrong for 5.9 s on a cluster. [Earlier notes](pegase-wrong-answers.md) called it nearly undecidable: a trip of 1.4 MW
behind a frozen gateway, which moves no other reading by over 0.09 sigma. They took the freeze for one with noise. It has none, so the test for exact repeats should have found it.
But all 528 analog sensors of that gateway report on change, and a frozen one reports no change. Its heartbeats then confirm every old reading.

The readings do show the freeze, by their times. That gateway had reported at least 3 changes in each of the 34 s before it, and none in the 12 s after it.

**Design** (`measurements/stalls.py`). A gateway with at least 6 such readings has failed if none of its readings has changed for three times the longest such interval of the last 10 to 20 s, and for 2 s.
The intervals count reported time, so an outage is no freeze. The test does not apply if that timeout exceeds 5 s, or if the last change took a reading to zero, as a blackout does.
The next change ends the failure. The [device connectors](field-protocols.md) have a similar test for their stations; this one covers gateways with any software.

In a replay, the searches now discard that gateway from 3.1 s after its freeze, and no position is wrong for over 3.6 s.

**The ratio.** These counts use the event times of the scenario's 200 gateways with deadbands, over 37 s. The estimator sees only whole flushes, which lengthens each interval, so its 3 is about 4 here.

| Ratio; least timeout, s | Share of the time with a timeout under 4 s | Alarms beside the freeze and an outage |
|---|---|---|
| 3; 2 | 47% | 3, of at most 1.4 s |
| **4; 2** | 34% | 1, of 1.2 s |
| 5; 2.5 | 24% | 1, of 0.6 s |

**Limits.** Two thirds of those gateways change too rarely for the test, and their freeze equals a steady grid until a neighbour contradicts it. A grid that suddenly becomes steady
has its busy gateways distrusted until their next change or integrity poll. A worker that takes over an area keeps a found freeze, but needs 10 s to learn the intervals.

**Not built.** A Poisson test on the number of reports: one load step causes up to 260 of them, so the count overstates the evidence.

**An independent, model-run test.** On ten buses, a gateway that changed every 0.5 s and then became steady had its 14 correct sensors rejected, and 12% of the values withheld,
for about 13 s until its integrity poll. No value was false, and the alarm did not return in the next 16 s.
