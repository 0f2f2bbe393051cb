# A crew report's state is part of the version

Closes Q31, Q35, Q36, Q53, Q61, Q62, Q84 and Y210. The manual is [docs/telemetry.md](../docs/telemetry.md#crew-reports); the rules are in
`telemetry/crew_reports/core.py`.

## The problem

Up to 0.4.0 a report applied unless someone had logged a mark against it. Five asynchronous writers did: the worker, the history node, the
log node's status recorder, its scan after an upgrade, and the forwarding at a move. Each mark could be late, lost or capped, and each such case was a
wrong breaker position. Some twenty notes in [bugs/](bugs/) (J6, V9, Q11, Q31 to Q37, Q51 to Q53, Q61 to Q65, Q71, Q81 to Q85) each repaired one writer, and eight
cases remained:

| ID | What counted as "no evidence" |
|---|---|
| Q35 | An absent `fetched.json` on a replaced disk |
| Q53 | An absent dispute mark, while the scan after an upgrade ran |
| Q61 | Late flows on a gateway's former shard |
| Q62 | All but the last 8 late batches of a replay |
| Q84 | All but a sensor's newest void time |
| Q36 | The 33rd confirmation, after which a failing contact's wrong position was `fresh` |
| Y210 | Late flows, if no history node ran; or a mark that a power loss separated from its version |
| Q31 | Nothing, but at the price of whole areas being stale while the archive was unreachable |

The default was wrong. Now a report needs a proof, and the proof commits with the cuts.

## The design, and where it left the paper version

The paper design had one `agreed_us`, `differed_us` and `unreviewed_us` for each report. An abstract model of it had no violation in 200,000 random
schedules, and one within 1,400 without any of its eight rules. That model had no suppressions, no second status sensor, no pipelined attempts and no
past states. Building it changed these points:

| Paper | Built | Why |
|---|---|---|
| One agreement and one difference | One of each for each status sensor | A suppression removes one sensor's evidence, both ways, and ends again |
| Flows and statuses agree alike | Flows settle only earlier flows | 0.4.0 promises that a wrong contact keeps the position unknown once the flows end |
| One `unreviewed_us` | Up to 16 spans of event time for each area | A review must know where to look, and to keep its progress in a long replay |
| Any late arrival discards a review | It discards only its own times | In a storm late readings never stop, so no review would ever count |
| A fresh reading is evaluated by its version | By a later version, whose area had a frame | The summary can be newer than the frame; and the far end's area can lack a frame while its shard answers |
| Watch the gateways at both buses | Watch the sensors there | A gateway has about 230 sensors, and most are elsewhere |
| The shard looks duplicates up | The review does, by comparing the slots with an earlier version's | A lookup is a scan, which late duplicates in a storm would put into every summary |
| A section of the estimator's checkpoint | A field beside it in the part | API nodes read `overruled_at` from it, and need not import the estimator. Old readers ignore it |
| `rollout/states` moves the state | The old area keeps it, and the new one reads it from the base version | The new area can be on another worker, and can fail before it has stored the state. Keeping it needs no ordering |
| A void time blocks agreement up to it | Spans of void times do | One reading with a clock a year ahead would have blocked that sensor for the life of the report |

**Summaries travel beside the frames.** A request after the frames would add a round trip to each version, and one inside the frame request would not survive
pushed frames. The worker sends it right behind the frame request on the same connection, checks that its cut contains the frame's, and asks again only if not.
A version waits for it only if the report would apply, for at most 0.1 s, and not for a shard that has just been slow.

**Log nodes keep no state on reports.** A request names points by gateway key and wire index, so it needs no model either. A lost disk, a restart, another replica
and a former shard are all the same case: the last 3 s of entries are in memory while someone asks, and anything else is a scan.

**A version in which the report does not apply still evaluates flows.** My first draft counted only those that applied it. While a report was withheld for a review,
new flows would then have become unevaluated as fast as the review cleared old ones, and a stuck sensor that was suppressed after an hour would have needed an hour's review. The estimator
infers a position from flows without any report, so only one case needs more: on a branch without charging, flows exclude "closed at both ends" but neither end alone. A review therefore assumes
the far end's report too, and a version that lacks both leaves such flows to a review (rule 8). Without the former, `test_a_trip_late_in_a_replay_overrules_the_reports_at_both_ends` fails.

**A review needs its own kind of past state.** It applies the report without a proof, and estimates the branch's buses again. Otherwise hindsight withholds the position,
as new against versions that withheld the report, and the review has no verdict. Its steps also end at each model change, because a state has only one model's sensors.
Both were found by reading, not by a failure.

**A past state rarely scans.** The paper design summarized from the base version to K. With readings up to 8 s late, that reads about 8 s of a shard's log for each group of reports and each query,
inside the log node. K's own state answers instead, unless a status has differed since, an agreement may have been voided, or the report has ended.

**A needless review is cancelled.** In a storm, a late reading withholds a report, and live flows confirm it a few versions later. The first form still computed the past state.

## Rejected

- **Trusting the 0.4.0 version that applied a report,** as the first state after the upgrade. It would spare the scan, but it is exactly Q53.
- **Letting a late status agree.** It needs every copy of that reading on every former shard, which is Q84 again. After an outage, the gateway's next live status agrees anyway.
- **Forgetting a former shard some time after the move.** Nothing in the state proves that its last in-flight reading has been seen. The price is a report that is unknown while that whole shard is down.
- **Keeping the overruled mark in the log as a notice.** It would be a second truth, with a writer that can fail.

## The check

`tests/support/crew_simulation.py` runs the real tables, summaries, tracker, reviewer and past-state decision on logs in memory, in virtual time, with real model changes. Only the estimator is a stand-in.
Random histories have late, early, voided and resent statuses and flows, suppressions, two moves, lost disks, omitted entries, unreachable shards and archives, areas without frames, undecided and uncommitted attempts,
failovers and slow or absent history nodes. They assert that no version and no past state applies a contradicted report, and that a correct one returns.

The first 10,000 histories had 7 violations, all of the harness: it did not forward a moved gateway's fresh flows, as log nodes do (6), and its oracle read keys that a past model lacks (1).
The former is a real, small window; see below. After that, 10,000 had none. The suite runs 200.

| Rule that is disabled | Violations in 1,500 histories |
|---|---|
| Watch former shards; require every cursor; cover times after the last as-of time | 54; 2; 4 |
| Late statuses dispute | 52 |
| A void time blocks an agreement; a void copy revokes it | 0; 5 |
| Late flows withhold; only a verdict evaluates; only with a frame; only a later version | 104; 10; 1; 4 |
| A void copy revokes a confirmation | 2 |
| An arrival overtakes a review | 0 |
| The overruling follows a move | 20 in 1,000 of an earlier generator |

Random histories hit some rules too rarely, so the suite has one short history for each, which holds with the rule and violates the same oracle without it.

On real processes, with 120 buses, two shards and two workers, every version was read during a rolling upgrade from 0.4.0, with log nodes first and with workers first. A disputed and an overruled report
never applied. Two correct ones lapsed while either side was old, and were back within two versions of the new workers. They then lapsed in no version when a worker or a log node was killed, a log node paused,
or the gateway moved to another shard and worker. The Y210 test fails on 0.4.0, where both reports apply.

## Costs

Measured on a shared machine with a load average of 80 to 200, so wall times only bound the cost.

| CPU for each version, in the simulation; three runs | No report | 1 report | 30 reports |
|---|---|---|---|
| Log nodes (frames of 4 areas, and summaries) | 1.06 to 1.14 ms | 1.54 to 1.68 ms | 2.53 to 2.69 ms |
| Worker and harness | 0.34 to 0.35 ms | 0.76 to 0.78 ms | 2.6 to 2.7 ms |
| Bytes in the version | 0 | 175 | 3,322 |

Listing a shard's reports with one kernel call, instead of one each, took the log nodes' cost of 30 from 2.3 to 1.5 ms. Without reports there is no request and no byte; a log node only notes each entry's newest time.

`experiments/measure_crew_reports.py` entered 30 correct reports, with suppressed sensors, into `storm.toml` at 1,000 buses and 100,000 readings/s, on 3 saturated cores. In three runs they applied in 98.2, 98.0 and 93.9% of
the versions; flows gave the position in another 0.9, 0.8 and 4.5%, and it was unknown in 0.9, 1.2 and 1.6%. No promise was violated. With the reports and the measuring client, p99 freshness was 733, 756 and 786 ms, and the slowest
history query 6.5, 7.2 and 5.6 s; one run without both had 483 ms and 2.3 s. Those runs do not separate the reports from the client. Nothing was measured at full size.

Two more runs gave 97.4 and 97.7%. Four of the five runs overruled one report each. Three of those breakers trip in the ground truth. The fourth was not identified, and its sensor showed no other position
while it was sampled; a trip before the sampling began would explain it, and so would a wrong overruling. A run with 60 reports, entered at once, could not write them: etcd timed out on the saturated cores.

## Deleted

`telemetry/{crew_reports,status_backfill,status_records,moved_reports,fetch_progress,initial_statuses}.py`, `pipeline/overruling.py`, half of `rollout/move_recovery.py`, the logged statuses,
`late_batches` and two more arrays of the table with their work for each batch, the replica's omission listeners, two RPC types, both limits of 32, and the files `fetched.json` and `statuses-logged`.
The marks in old logs are still read. The code is not shorter: about 1,950 lines came and 1,700 went. It is one package with one writer.

## Changed tests

| Test | Change |
|---|---|
| `known_bugs/test_crew_reports.py` (Q31, Q35, Q36, Q53, Q61, Q62, Q84) | They called deleted internals. Each ID now names a test of the behaviour in `test_crew_report_rules.py` |
| `test_status_backfill`, `test_backfill_archive`, `test_evidence_fetch`, `test_report_confirmation`, `test_withheld_reports`, `test_late_flow_review`; one test each in `test_override_lists` and `test_move_recovery`, and two cases there | Deleted with their mechanisms. Their histories are in `test_crew_report_{rules,summaries}.py`, except the next rows |
| `test_a_report_from_after_the_move_does_not_need_the_old_shard`, `test_a_report_with_complete_evidence_does_not_need_the_old_shard` | Overturned: a report is unknown while a former shard is down |
| The crew report cases of `test_evidence.py` | A table no longer decides; moved to `test_crew_report_rules.py`. Chatter, an identity conflict and simultaneous disagreeing sensors left the report applied, and now dispute it. Each has a test |
| `test_crew_report_invariant.py` | It required "applies" exactly when no dispute existed. It now asserts safety, and the return of a correct report, since a late agreement settles nothing. The tests of logged statuses, and of the late end of chatter, went with them |
| `test_overruling.py`, `test_late_evidence.py` | Now `test_crew_report_cluster.py` and `test_moved_reports.py`. They wait for versions instead of sleeping, and their limits of 4 to 25 s became the common timeout. `test_flows_that_arrive_late_overrule_only_a_wrong_report` is part of the Y210 test |
| `test_an_override_reaches_the_frames_and_survives_a_restart` | The frame lists the report instead of applying it |
| `test_a_scan_without_retirements_is_refused_once_a_status_is_retired` | Deleted with the support for history nodes of 0.3.0 |

## What remains

Q110 to Q114 had one form: something that was no proof stood in for one. Each shortcut is gone, and the report is unknown instead.

| ID | The shortcut | Now | Price |
|---|---|---|---|
| Q110 | Confirming flows settled earlier flows, but a summary cannot tell a conflicting copy from a new reading | Flows settle nothing; the `confirmation` field and its revocation are deleted | Every late flow gets its review unless a status agrees. Meanwhile the confirming flows give the position. Not measured in a storm. |
| Q111 | A review cleared times whose readings it could not see | It first compares the event times under the former and the present key | One scan for each step, only for gateways that have moved |
| Q112 | A clock correction gave the report the present time | The copy is overruled | The operator enters it again |
| Q113 | A lost state started anew | The area stores a loss marker, which overrules its earlier reports | The same |
| Q114 | Only a fresh frame showed heartbeats | Any reported interval that contains the reading counts | None |

Tried on paper for Q110: revoking a confirmation at the next verdict leaves one wrong version, and counting only confirmations without later arrivals counts none in a live stream.
For Q112, the step of the clock bounds the true time only from above, because the length of the downtime is unknown.

Q115 is a limit in the manual. The report's worker cannot know the other workers' cuts without a round after the frames, and the effect equals a reading that arrives 0.2 s later.
Heartbeats are still missed if a log node restarts between their late arrival and its next frame, and the reading is over 16 s old.

`test_overrides_that_a_wrong_clock_has_dated_keep_their_effect` expected the redated reports to apply, and now expects them to be overruled. The flow cases of three tests of agreements became status cases,
and the random histories' oracle no longer counts a flow as an agreement, which is stricter.

- After the upgrade, a report beside live flows that do not decide needs one past state for every 4 s since its entry. Entering it again is faster.
- A switch without a sensor needs no status here, and a watch without points is covered at once. But overrides still name their breaker by a sensor, and a moved breaker's old state stays until the report expires.

## Statuses from before a report

A restored test of 0.4.0 failed: a replay with an agreeing status from just before the report, and a differing one after it, only disputed the report. Summaries
started at the report's time, so no change showed, and suppressing the sensor would have revived the report. They now include new entries' readings of the 16 s before it.

Q116 remains: a report's first summary has nothing that was stored earlier, so the state knows only each sensor's newest status. If that differs and follows the report, an operation is
missed. And if the sensor was stuck already, a resend of its last agreeing status now looks like an operation, which errs towards unknown. A first summary from 16 s earlier would settle both,
but every report would wait for a scan of that much log. That was not built or measured.

## Independent check

On real processes with 120 buses, unless stated:

| Trial | Result |
|---|---|
| Both ends of a tie without charging reported closed; it trips while both apply | Both overruled |
| The same while both are withheld, and the flows end before the review | **Both applied again, as `closed`.** Fixed by rule 8 |
| 90 correct reports from 90 operators at once; a killed worker; two killed log nodes; silence | Written in 0.6 s. All applied in each sampled version, and no breaker differed in the past states at and just after a version's time |
| Late flows at every bus, with those 90 | All applied again within 16 s; none was overruled |
| A stopped 0.4.0 cluster with a correct, a disputed, a disputed but suppressed, and two overruled reports, started with 0.5.0 | The same five positions after about 10 s, and all unknown until then; a stored answer was byte-identical |
| The estimator alone: correct reports on 27 branches, applied or withheld, while P, P and Q, all meters of the end, or its whole gateway step to 0 | None of 270 histories overruled one |
| A conflicting copy; a flow that is not forwarded (both in the simulation); a report under a wrong clock | Q110, Q111 and Q112 |

**Rule 8.** The two ends watch the same sensors, so they are withheld together, and on a tie neither area knows of the other's report. The estimator now names the breakers whose branch is open
with no report at either end. The first such version leaves its 5 s of readings to a review, which applies both reports. This replaced the test of the branch's label, which worked only within one area.
Treating every such version as undecided would starve a correct report whose far end is open and has no sensor: readings would expire as fast as reviews clear them. The price is that two
withheld reports within one area are overruled only once a history node has answered; both are unknown until then.

**Changed tests.** The replacements assert as much as the old tests, with three remarks. The limits of 4 to 25 s were timeouts of waits, and stay at the common timeout. The identity conflict and the simultaneous
disagreement had lost their tests, and now have `test_a_simultaneous_agreement_settles_no_dispute`. The withheld cases of `test_newer_flows_overrule_reports_although_they_do_not_tell_the_open_end`
became `test_a_trip_overrules_the_reports_at_both_ends_while_they_are_withheld`, on real processes. The bodies of the deleted files of the marks' writers were not compared one by one.

**Q115.** `test_a_move_without_the_old_shard_does_not_revive_a_report` failed once, at a load average of 500 on 32 cores, and passed when repeated. Its cluster was kept and read: the report was withheld
while the former shard was down, applied in two versions about 2 s after that shard's three nodes were ready, and was withheld again 0.7 s later. `/v1/history/changes` lists the late status from the first of
those versions on, so the invariant was violated. The probable cause, by reading: only the summary of the area's own shard must contain the version's cut. On another shard it suffices that the replica
is complete in live entries, and a late reading is in a replay stream, which a restarted replica can lack while its peer builds a frame with it. A summary now requires `history_completeness` of the
answering replica, with the age limit of a frame. The version's cuts of all watched shards would be exact, but a worker does not know the other workers' cuts. The failure was never
repeated, so the fix is tested only against this cause. Its cost, reports withheld while a replica catches up on replay streams, is not measured.
