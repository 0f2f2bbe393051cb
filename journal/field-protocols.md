# Reading field devices

No real device could feed gridtwin: each gateway needed its own program, and `GatewayClient.report` took 94,000 points per CPU second.
`connectors/` now reads IEC 60870-5-104, DNP3 and IEEE C37.118.2. [docs/devices.md](../docs/devices.md) is the manual.

```
socket -> Link -> session (no I/O) -> SAMPLES -> rules (one kernel) -> a queue per gateway -> on_flush -> report_arrays -> batch
```

## Libraries

| Protocol | Choice | Why |
|---|---|---|
| IEC 104 | Own session and kernel | c104 is GPL. hat-drivers decodes 44,000 points a second and pins an aiohttp that conflicts with ours. |
| C37.118 | Own session and kernel | pyc37 decodes 135,000, and has no CFG-3 |
| DNP3 | dnp3py's builders, transport function, object layouts and application parser; own session, link parser and object kernel | Its master does its own I/O, has no TLS, makes an object of each point, and can operate outputs |
| ICCP | Left out | No independent server exists to test against |

The tests' devices are lib60870 (c104), opendnp3 (yadnp3) and pyc37. None of them produces CFG-3 or DNP3 events with times in these bindings, so
those are tested on hand-written frames only. The sign of the CFG-3 angle adjustment (subtracted) follows Wireshark's dissector.

## Freshness

The cluster trusts an on-change sensor for as long as its gateway claims time, and the client repeats its position. A gateway that only
forwarded values would therefore keep a breaker trusted behind a dead link forever. `rules.py` has the numbered rules. The choices behind them:

| Question | Chosen | Rejected |
|---|---|---|
| How to express a loss | A flagged reading for each point, dated back to the device's last answer, and another at the present | `report_gap`: it voids the other devices of that gateway too, and does not end a periodic sensor's 5 s |
| Proof that a link is alive | A round trip every second, with a timeout of at most 3 s | The standard's t3 and t1 find a dead link after 35 s. Incoming data proves nothing: it may be a backlog. |
| Keeping periodic sensors fresh | Poll every 2 s by default | Repeating the last value on a timer invents readings. The default also bounds an IEC 104 overflow, which has no indication. |
| A buffered position | Stored as good at its time, and flagged 1 µs later | Trusting it until the next event is wrong if the buffer overflowed. The cost: past states inside an outage have no position. |
| An event and a poll that disagree | Void, and poll again | Either can be the older one: a poll's answer can overtake queued events, and an event can overtake a long answer |
| A trip whose time is a little before the last poll's arrival | Moved to 1 µs after that reading | With its own time the cluster would keep the poll's position |
| A polled analog value with an old time | Keeps that time | Stamping it on arrival makes a front end's dead station fresh |
| PMU channels | By name | By index, a reordered configuration gives a sensor another's values |
| CFG-2 or CFG-3 | Configured | A fallback after a timeout would change the scale from one connection to the next |
| Acknowledging the device | On receipt | After the cluster's acknowledgement, a window of 12 frames would allow 120 frames a second |

**A wrong guess.** Interrogation answers have no times in the standard, so the first design expected none. c104 sends each point's time of last change. A steady
value from such a device looks exactly like a front end's stale one. It stays unknown, and `use_device_time = false` is the remedy. The first
design also left the breakers of such a station trusted while its analog values aged; rule 9 now freezes the group after 4 s.

**What cannot be decided.** A front end that repeats a dead station without a time or a flag equals a quiet station. After 30 s without any change the
group is frozen; a shorter limit would make quiet stations with deadbands unknown. Until then only the estimator's tests protect.

## What an independent test changed

The page's steps worked as written. On a running cluster, a paused RTU, a paused gateway and a killed one each made the breakers unknown within 2.5 s.
Six faults under default settings were found in the rules, each with a test that failed before:

| Fault | Fix | Rejected |
|---|---|---|
| A steady value of c104 was unknown forever, and 4 s without a change voided its breakers. This replaces the remedy above. | On a link with one station and gateway, the old time of a polled value is its last change, unless the point was continuous or its changes come late | The same on every link: a front end's dead station would be fresh |
| A station without times that stopped changing kept its breakers for 30 s, or forever if it was alone on its link | A point that has changed at least every 3 s for 10 s has no deadband, so 4 s without any change freezes its station | Continuity of the whole station: one with many deadbands has such series by chance. An exact 0 is excluded, or a feeder's trip would void its own breaker. |
| A live station hid a frozen one of the same gateway | A group is a station and a gateway. One without analog values freezes with its siblings. | |
| Each station that ignored its interrogation took 2 s, so the tenth stayed trusted for 22 s | A timeout voids the waiting stations and ends the cycle. Void stations are interrogated last. | Not waiting for the silent one: many devices refuse a second interrogation |
| A silent PMU's points expired just before its link's timeout, so the loss was not dated back, and past states trusted its breakers for 2 s more | Expiry and omission void a position from its last confirmation | |
| A crash lost events that the device had discarded | `event_log.py`: a memory-mapped ring buffer, written before the acknowledgement and replayed as buffered events | Acknowledging later limits the rate (above); a `write` for each read can block the loop |

The first fix has a cost (D1): a front end with one station and gateway that is already frozen when the gateway starts, or has only values with deadbands,
sends the same bytes as a steady outstation. `max_unchanged_s` selects the strict rule.

A power loss could still lose events, because the log was not synced. Now all output to a device waits until its events are, and one sync in a thread serves every
device. Probes wait too: a stalled disk would otherwise close the device's window while the link still looked alive, and its breakers stayed trusted. Records have 64 bytes
instead of 40, so that none crosses a sector. One run each, on a busy machine, with 500,000 events a second offered in messages of 16 and k = 12:

| Devices | Sync | Acknowledged per second | Per CPU second |
|---|---|---|---|
| 1 | No | 506,000 | 1,290,000 |
| 1 | Yes | 125,000, nearly all late and so not trusted | 282,000 |
| 10 | No | 500,000 | 1,350,000 |
| 10 | Yes | 500,000 | 760,000 |

The sync is the default, since the loss is silent and the limit is not. `sync_events = false` keeps the other design. Acknowledging after a bounded wait was not built:
it would limit the rate on a slow disk, and lose events there too.

With syncs, beside a test run: ten devices gave 704,000 points per CPU second of IEC 104, 1,210,000 of C37.118, and 127,000 of DNP3, whose outstations delivered only 45,000 mapped points a second.
500 devices with 50,000 events a second took 0.78 cores on 250 gateways, and added 1.5 and 1.6 ms at p99. On 500 gateways they filled the core, and added 110 ms.

With the event log and no sync, on a busy machine: IEC 104 (`--points 50000`) 1,320,000 points per CPU second, C37.118 1,600,000 and DNP3 147,000. With 500 devices
and 500 gateways at the default flush interval, three runs took 0.82, 0.82 and 0.89 cores and added 1.0, 0.9 and 90 ms at p99, so that target is not met reliably.
The benchmark's default of 10,000 points repeats each IEC 104 time, and those samples count as unchanged.
Of 70 variants of a point list and 29 of a configuration, none was misread; each rejection named its cause.

## A trip without a time was lost in a crash

The test that kills a gateway just after a trip failed once with DNP3, on a loaded machine, where the kill came before the next flush. The event log had the trip and the reclosing.
Their objects carry no time, so recovery flags them, like any such event before a snapshot. Flagged values were sampled at the repeat interval, to bound what a device with a wrong clock can send,
and so the trip counted as unchanged. The same rule dropped untimed operations from a device's buffer. Every change of a position is now stored, flagged or not; flagged analog values are still sampled.

## Speed

The limit for a point is its memory traffic: about 15 bytes in, a state row of 112 bytes, and three copies of 24 bytes, so some 30 ns from the
second-level cache. The limit for a read or a flush is its system calls, about 10 µs each on this machine. `experiments/measure_field_kernels.py`, in ns per point:

| Decode | Rules | Dequeue | Buffer | Encode | Sum | Buffer and encode by single reports |
|---|---|---|---|---|---|---|
| 24 | 39 | 8 | 11 | 8 | 90 | 5,400 |

So points are no longer the cost; reads and flushes are. `benchmarks/measure_field_gateway.py` measures from the socket to the acknowledgement of real log
nodes. Each figure is one run of 10 s, with the gateway on one core of a machine whose other 29 were busy. The delay is from the device's time to the batch's
transmission, less the flush interval.

| Protocol | Devices, gateways | Acknowledged per s | Cores | Per CPU second | Added delay, p99 |
|---|---|---|---|---|---|
| IEC 104, 16 objects a message | 1, 50 | 500,000 | 0.36 | 1,400,000 | Loop lag 1.3 ms |
| IEC 104, 1 object a message | 1, 50 | 34,000, limited by the window of 12 | 0.26 | 128,000 | Loop lag 1.2 ms |
| IEC 104 | 500, 50 | 101,000 | 0.47 | 213,000 | 1.5 ms |
| IEC 104, flushes every 0.2 s | 500, 500 | 51,000 | 0.69 | 74,000 | 2.6 ms |
| IEC 104 | 500, 500 | 51,000 | 0.92 to 0.98 | 55,000 | **Loop lag 30 to 99 ms** |
| C37.118, 450 phasors a frame | 20, 20 | 500,000 | 0.28 | 1,770,000 | 0.2 ms |
| C37.118, 10 phasors a frame | 500, 50 | 500,000 | 0.80 | 624,000 | 2.4 ms |
| DNP3, integrity polls | 5, 50 | 108,000, beside 204,000 unmapped | 0.53 | 205,000 | Loop lag 1.5 ms |
| DNP3, flushes every 0.2 s | 500, 500 | 22,000 | 0.74 | 30,000 | Loop lag 5.5 ms |

| Change | Gain |
|---|---|
| The DNP3 link layer as a kernel. dnp3py's checksums took 70% of the time. | 51,000 to 153,000 per CPU second, with the next row |
| `report_arrays` in two kernels instead of about 40 NumPy calls, and unchanged on-change positions not forwarded | IEC 104 with 50 gateways: 1.09 to 1.39 million. With 500, the loop lag fell from 130 to 170 ms to about 40, at a lower rate. |
| Timers that keep their phase; acknowledging every 8 frames; no arrays returned from kernels (5% of the time, to box their types) | No measurable change of CPU with 500 gateways; the core stayed full |

**What remains.** A logical gateway costs about 150 µs per flush in a process with 500, three times what it costs when its objects are in the cache.
The profile is flat: the client's flush, stamp, verdict and write take 50%, its acknowledgements 9%, its ticker 7%, and the links' ticks 12%. No function has over 6%.
A further factor needs one flush for all gateways of a process, with clocks and stamps in arrays, or one connection for many gateways.

A first latency figure of 4 ms for 500 gateways was wrong: it counted from the socket's read, and so hid the time in the socket.
