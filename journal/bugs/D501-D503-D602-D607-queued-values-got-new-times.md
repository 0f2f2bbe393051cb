# D501, D503, D506, D602, D607: values that had waited in a queue got new times

**Found.** Two independent, model-run tests against lib60870.

| ID | How it showed |
|---|---|
| D501 | After a link outage, 120 buffered events without a time were stored as good present values. Live versions showed 80.8 MW for 53.6 for 11 s. |
| D602 | The same with background scans, which counted as polled |
| D503, D506 | An event up to 3 s late was moved behind a newer polled value, and PMU angles behind a flagged frame, up to 4.8° off |
| D607 | A device that queues its interrogation answers showed a tripped breaker as closed for 25 s |

**Cause.** The rules took an answered poll as proof that no event was queued, and any answer as the one to the newest request. They moved every recent sample behind the point's last reading.

**Fix.** `event_dating.py` keeps the time at which the device's queue was last proven empty. An event without a time counts from its arrival only within 3 s of that, and not while a polled
value is ahead of it. Only the answer to a running interrogation is polled. A station whose answer is overdue is not interrogated again until that has come, the queue is empty, or 60 s have passed.
An event is stored behind a reading with a later time only if it is known to be newer: the link was silent after the poll, or its time plus the station's lowest event age is after the poll's arrival.

## Proofs of an empty queue

| Tried | Result |
|---|---|
| The window is not full | Rejected on paper: a device that paces its queue never fills it on a LAN |
| 0.15 s of silence with an open window | A stall of the link looks the same: 4 traced schedules of 1,500 stored old values as good |
| **That silence, ended by a test frame's answer, less what its round trip exceeds the shortest by** | Kept. The excess must also be taken from the acknowledgements' lead; one of 2,000 schedules showed that. |
| **DNP3's class indications** | Kept |
| Events have delivered 80% of a poll's changes before it | Needed on links that are never silent, but not enough: lib60870 holds events for some milliseconds, so at 200 events a second points were known for 60% of the time |
| The same within 0.5 s after the poll, only to renew a proof | 76% and 1% in two runs: the first proof rarely came |
| **The same as a first proof too, unless the point's values recur** | Kept. A backlog of coarse values would match by chance. |

A first version took the lowest event age from all events. A backlog after a restart then raised it, and old values were moved behind polls. It now counts only prompt events.

**Tests.** tests/connectors/test_simulation.py draws outages, stalls, round trips up to 0.96 s, queues, overflows, clock steps, a full disk and crashes for each protocol. 50 of its 75 schedules failed on 0.5.0,
in the form that had no queued answers yet. 1,000 unseen schedules of each protocol pass. Of 5,000 for IEC 104, one kept a value for 5.8 s after an overflow had lost both its successors and a poll's answer (K35).
Its delivery to the cluster is a model. The single cases are in test_rules.py, test_iec104.py, test_dnp3.py and test_c37118.py.

**Cost.** The share of time in which seven analog points of a lib60870 device were known, in one run of 25 s each on a busy machine. It was 100% before in every case.

| Events a second, round trip | 2, 0 s | 15, 0 s | 200, 0 s | 2, 0.6 s | 8, 0.6 s |
|---|---|---|---|---|---|
| Without times | 100% | 100% | 100% | 100% | 100% |
| With times | 99.7% | 100% | 95.1% | 100% | 100% |

On a link that is never silent, and whose polls are fresher than its events, events without a time are flagged. The rules took 28 ns for each point instead of 24 (best of three, before the last two rows above).
An IEC 104 link sends an extra test frame when a proof is over 1 s old.

**Open.** A device that sends its queue slower than one frame in 0.15 s. An answer that was queued for an earlier connection passes for the new one's; the originator address could tell them apart, but devices may filter by it.
