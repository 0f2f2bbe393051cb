# A gateway's time is good only with a proof

## Problem

Release 0.4.0 had 20 notes on gateway clocks in bugs/ (C3, S6, J1 to J34), and still stored wrong times as good (J55, J4, J13, J12, S6, J5)
and voided right ones (J1). They had two causes.

- **Undecided counted as good.** A step dropped the boot's earlier samples, so with a round trip of 1.5 s a backlog that was 1.7 s slow was good (J55).
  After a pause of a virtual machine, the next batch was stored before any sample could show it (J4).
- **A flag voids every copy of a reading,** so client and node both guessed whether a good copy existed: `final_status`, `acknowledged_us`,
  `inherited_end`, `stored_until_us`, the remembered errors of `wrong_clocks`, and a heuristic for recorded history. Each guess was wrong in some history.

## Mechanism

1. **One pure function** (`judge_time`) of a monotonic time, an offset and the boot's samples. A pause only raises the cluster clock's offset from the monotonic
   clock, so an earlier sample bounds it from below and a later one from above. The result is good, provisional, undecided or flagged.
2. **A prompt arrival is a later sample.** A provisional batch carries the present time of the clock that stamped it. If that is within 1 s at the node, the clock
   was not slow when it stamped. Otherwise the node refuses it, and the client holds its batches until a sample decides.
3. **The log decides whether a good copy exists.** Before it stores a clock flag, the node reads those identities, and removes the flag of any that it finds good.
   So no verdict has to be stable, and no batch waits for the spool's disk.
4. **Gateways outvote a wrong cluster clock** (Y212): while most of a node's gateways, and at least three, agree on another time, it refuses them.

A stamp lists the ranges of event time that the clock has shown, with their offsets, and a verdict is a list of ranges. Its cost depends on the steps and samples
that a batch overlaps, usually none. Only a flagged batch is touched, with one NumPy mask for each range.

## Refuted designs

| Design | Counterexample |
|---|---|
| Derive event times from the monotonic clock and the samples | Rewriting a time that was sent breaks P2, and a wrong cluster clock then gives good readings at a wrong time |
| Assume the worst drift, 200 ppm | 2.9 s in 4 hours, so no long outage is ever decided. The drift is interpolated instead. |
| Let any good copy win | A resend after the correction revives a wrong time |
| Hold a late batch at the node until a ClockRequest proves it | The request waits in the same queue. No exchange can tell a delay of the uplink from a pause. |
| Close the connection at each late batch | Handshakes deepen an overload. A client leaves a node after 200 ms, so a batch that is 1 s late is usually a copy that it has resent already, and refusing it saves the write. |
| A batch's worst verdict for all of its readings | It flags up to 16 s of right times beside each fault |
| Track each gateway's newest good time, to skip lookups | A listener on every entry of the live path, for a fault that is rare. Not built. |

## Changes to the design on paper

- **No new wire bit.** Header flag 1 already meant "do not check `sent_at_us`", so it is the proof bit, also at a node of 0.4.0.
- **`stored_until_us` stays, as the constant 0.** Without the field, a 0.4.0 client keeps the verdict of each lost batch, which reopens J13 for it. With 0 it judges
  all again, and the lookup protects what was stored.
- **A 0.4.0 gateway never sets the bit on its present epoch.** A batch that needs over 1 s on its link would be refused for ever. So times before the Hello's count
  as judged, and refusals that last 3 s close the connection. That one rule replaces the idle, 10 s and 30 s rules.
- **Not every flag is looked up.** An application flags the readings of an unsynchronized device in each flush, and the lookup would delay that gateway's trips. Readings
  inside their batch's claim are first reports, and those still in the future were never good.
- **Lookups do not use replay credit,** which measures writes. They are ordinary scans, within the nodes' CPU limit for scans, one at a time and merged.
  A batch is refused after 2 s, and the result is kept for its resend; otherwise a slow scan would never end in an acknowledgement.
- **Without an earlier sample, the boot's first one gives both bounds.** The strict rule would flag every virtual gateway that starts before its link.
- **Records of 0.3.0 are judged by the present clock,** as that release's gateway would be. Flagging them all would lose the use of a right backlog at each upgrade.
- **Only proofs vote against the cluster clock.** In a reconnection storm most Hellos arrive over 1 s late, and would have outvoted a right clock. A lag votes only
  in a batch that the gateway's own samples have flagged, or that the Welcome proves slow.

## Check

tests/ingest/test_clock_invariant.py runs the client's clock, the spool's records and the node's checks in virtual time, with steps, drift, pauses, restarts, reboots,
asymmetric delays and losses. It fails without the arrival check, the lookup, the earlier samples, or the flag at a boot's end.

- It draws its schedules from seeds. With Hypothesis, 300 lists of events were too repetitive: two of the four disabled rules went unnoticed.
- 10,000 schedules with faults (75,000 readings) had no violation.
- The first version flagged a right clock in 30 of 10,000 schedules. The boot's first sample had a slow downlink, and was kept because the next one was not wholly
  inside it. A slow sample now gives way to any better one that agrees with it: 0 of 10,000.

On a real cluster, gateways of this release and of 0.4.0 were paused for 4 s with all of their clocks, or had their uplink delayed by 1.5 s for 16 s. Each paused one had
311 mistimed readings, all flagged. Each delayed one delivered all of its 470 or 471 as good.

## Overload

The first version deepened an overload. Gateways had filled their sockets with provisional batches, and a starved node spent its CPU on reading and refusing them.
So a prompt batch now proves the late ones before it on its connection, which covers a node that reads late, and after a refusal the client starts again with four batches in flight.

A further rule was tried and removed: behind a queue of over 64 KiB and 0.25 s, the client sent only proven batches. It gained nothing clear. In one of two runs a gateway had flushes
open without any retry signal, which the checker counts against P3, and that rule holds batches back without one.

These are accepted readings per second of 600 gateways, with three replicas on one core, in runs of 20 s on a busy machine:

| Offered | Before this mechanism | First version | Now | With the removed rule |
|---|---|---|---|---|
| 20M; the simulator has other cores | 8.4M | not run | 7.2M | 10.3M, 8.5M |
| 12M; the simulator shares three cores with the cluster, at a higher priority | 9.0M, on 0.90 log cores | 0.85M, on 0.37 | 4.1M, 3.6M, on 0.57 and 0.54 | 1.9M, on 0.38 |
| 30M; likewise | 9.4M, 6.2M, on 0.97 and 0.63 | 600, 1,200, on 0.21 and 0.14 | not run | 0.57M, on 0.28 |

The last two rows do not compare equal loads. The earlier client judged each late batch with a sort, so its simulator fell behind, skipped flushes, offered only 7 to 10M,
and left the nodes more CPU. For each log core, the overloaded nodes store about 7M readings a second, against 9 to 10M. [The time of arrival](one-writer.md#overload) has since removed nearly all of those refusals (J61).

## Cost

- A machine that may be paused loses the use of a backlog that a reboot ends, and sends nothing while its uplink lags by over 1 s.
- A pause that a step then corrects flags the whole outage; 0.4.0 kept the part after the step. So does a slew to over 1 s ahead, which it interpolated.
- A clock whose error is within a slow link's round trip of 1 s stays undecided, and its readings wait in the spool.
- A flagged copy can still overtake a good one that no node has acknowledged yet. Both are then stored, and the reading is flagged.
- With four slow and two fast clocks among 150 gateways, three log nodes took 0.68 and 0.95 cores together, against 0.50 and 0.59. The runs also published different
  numbers of versions. Lookups share a node's 0.15 cores for scans with the queries of readings.
- CPU time on a busy machine, best of 15, twice: `submit_encoded` with its acknowledgement took 25 to 28 µs before and after. Validation took 3.5 ns for each reading
  before, and 3.8 to 4.2 ns after, with the count of late readings (Y211).

## Changed tests

| Tests in tests/ingest | Change | Reason |
|---|---|---|
| The known bugs J4 (outage), J12 with a step, and J5 | They assert the flag | No rule can decide them |
| `test_a_pause_of_the_machine_in_an_outage_is_flagged_after_the_clock_was_stepped`; the slew to 1.2 s ahead in test_clock_samples.py | Flagged instead of good | Nothing proves those times |
| `test_a_spooled_reading_is_judged_by_the_clock_that_stamped_it`, `test_a_step_in_an_outage_is_judged_after_a_reboot` | A reboot uses `may_be_paused=False` | A new test asserts the flag otherwise |
| Those of a spool without stamps, and of a gateway without `time_us` | A wrong present clock flags all that is not stored | J5's safe default |
| `test_a_batch_that_waited_in_a_socket...`, `...sent_with_the_hello...`, `test_a_delay_on_an_open_connection...`, `test_a_batch_after_a_correction...` | A late batch is refused instead of stored, and is still never flagged | The arrival check |
| `test_a_repeated_time_is_flagged...`, `test_an_undecided_sample_is_no_proof...`, `test_a_future_report_is_excused...`, `test_restarts_change_no_verdict...` | They wait for a sample, or flag where nothing proves the time | Undecided is no longer good |
| Two of `acknowledged_us`, two of waiting for `clock.json`, the 30 s rule, ClockWarning, and `stored_until_us` in the JavaScript gateway | Deleted; a third now asserts that no batch waits | Their mechanisms are gone. The invariant's test and the lookup's tests cover their purpose. |
| test_restored_tables.py, and R32's known bug | The tables have definitions; two rows without them hold more back | [Definitions](sensor-definitions.md) |
| Z50's known bug | It copies the running client's files instead of deleting `repetitions.json` | That file now survives a crash |
| tests/simulator/test_runner.py | A wrong clock claims nothing | The sink now gives samples, as a node does |

N203's reproduction script finds a digit by the former layout of `clock.json`, and so stops. It holds with `"samples":[[` in its pattern, and
`test_a_changed_digit_in_each_file_changes_no_reading` replaces it.

## A lead that a delay hides (J55)

A gateway whose clock is 1.6 s fast, behind an uplink of 1.6 s, sends the same bytes at the same arrival times as a right one behind a downlink of 1.6 s. The node's
round trip is the same too, so no rule can tell them apart. Both counted as good; both are now refused, and wait in their spools. The node needs no cooperation for
that: a batch is sent after the Welcome, so its transmission time less the Welcome's bounds the lead, whatever the delays. Release 0.4.0 already told gateways to send a batch at once.

| Option | Verdict |
|---|---|
| Bound the delay by the kernel's round trip | A proxy hides it, and so does the gateway's own send buffer |
| Demand a proof only from a gateway that was once seen early or late | The evidence is at one replica, and the gateway reconnects to another |
| Flag instead of refusing | It voids a right clock's readings for good |
| **The first batch of each connection must be prompt, unless the Hello has `proves_clock`** | Chosen. A standby connection is idle at first, so its gateway must prove the clock itself. |

A gateway that idles for over 1 s after the Welcome pays one reconnection. What remains is a lead and a delay that grow together on one connection, by the same
amount to within 1 s, and a gateway that sends before the Welcome. The first equals a right clock with a pause in its traffic, and the protocol forbids the second.

## Independent check

Ten gateways of this release and ten of 0.4.0 reported five times a second for 42 s, through delaying proxies, on a real cluster. Their faults were outages, pauses of
0.2 to 3 s with all clocks, steps of 1.6 to 3 s, and delays of 0.75 to 6 s in either direction. A second run, after the fix below, upgraded the nodes from 0.4.0 meanwhile.

**A slow sample flagged the whole backlog of a right clock (fixed).** After an outage with a pause of 0.2 s, the first sample had an uplink delay of 1.5 s. It showed a change of over 50 ms,
so the next sample did not replace it, and it alone bounded the outage: all 76 readings were flagged, and none at a gateway of 0.4.0. A drift of 21 ppm in 4 hours does the same,
and slow first samples are usual in a reconnection storm. The test of a right clock missed it, because its schedules were too short to drift by 50 ms.

The bounds of the nearest samples are now intersected with those of the nearest precise ones. On the cluster no such reading is flagged any more.

- Dropping the slow sample was rejected: it can be the only date of a pause that the precise samples would count as a drift.
- With a tolerance of 50 ms for the intersection, 21 of 3,000 schedules with long outages still flagged a right clock, because slow samples hide a drift. With the largest drift as the tolerance, none did,
  and 4,000 schedules with faults had no violation.
- Times before a boot's first precise sample can still be flagged after minutes of slow downlink. Nothing bounds them from below.

| What else was tried | Result |
|---|---|
| Both runs | No reading was missing. In the second, the four gateways with long pauses were polled, and none of their good readings lost that quality. |
| A right clock of either release, with 1.5 s on the uplink or 1.2 s each way for 25 s | All good, also through the upgrade |
| A gateway of 0.4.0 that is 1.6 s fast, with 1.5 s on the uplink | 9 and 13 of about 60 wrong times were good, and none of this release's. No node can see that lead (J55). |
| A pause of 3 s during the upgrade | 17 wrong times of this release's gateway were good, and 1 of 0.4.0's; none with all nodes upgraded. Nodes of 0.4.0 lack the arrival check, so upgrade the nodes first (J55). |
| Spools of 0.2.0, 0.3.0 and 0.4.0 with 90 readings, with and without a simulated reboot | Whole and good |
| 120 spools with a damaged `gateway.json` or `clock.json` | All delivered intact |
| 4,000 raw gateways without `time_us` that ignore retry delays, for 25 s on one core, with a kill | Every batch on an open connection was answered, and none of 400 sampled gateways lost a reading. One run each on a busy machine: 38,678 batches acknowledged and 9,709 connections closed, against 43,574 and 3,462 for 0.4.0 (J61). |

Giving such a gateway 3 s before its connection is closed would save handshakes. It was not built: a clock that is corrected meanwhile would resend its wrong times as good.

**Changed tests.** Those in tests/ingest and tests/simulator that were read keep their limits, and each weaker expectation is one that no sample can decide. None was restored.
The removed known bugs and the restore test were not compared line by line. Tests with a raw connection now need their batch to arrive within 1 s, which is a flake risk; all 474 passed at a load average of about 200 on 32 cores.
`test_batches_are_packed_only_when_every_replica_can_decode_them` lost its case for members of 0.3.0, with the code that wrote unpacked entries for them.
