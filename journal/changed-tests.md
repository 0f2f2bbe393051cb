# Changed tests

An independent, model-run review read every change since 0.3.0 to the tests, checkers and scenarios of that release, and tried the
strict forms of the checks that had been relaxed before it. "Expected failure" means a test in `tests/known_bugs/test_strict_checks.py`.

## Changes since 0.3.0

No scenario changed, and no test is newly skipped. These changes were laxer:

| Change | Verdict |
|---|---|
| aa6d049 deleted two tests that a stalled gateway's report is in the batch that claims its time | Restored for the new interface, in `tests/ingest/test_reading_buffer.py` |
| aa6d049 gave a fast clock's reading a future time, which is flagged without any check of the clock | The old case fails, as [C3](bugs/C3-G1-resend-with-wrong-clock.md) intends on a new connection. Restored on an old connection |
| db028ac let a silent region's readings expire instead of vanish | The old case fails, because its reference has seen no report ([V10](bugs/V10-open-line-gets-flow.md)). Restored with a reference that has |
| ad10180 dropped seed 200114 from `test_unreported_trips.py`, a test added for 0.5.0 | The seed fails: a dead bus has 0.97 pu for 2.7 s. Expected failure |
| ee48a3d dropped the planted bug `IgnoresTheNewestVersion` | The simulation no longer finds it, now that standing needs both peers. `test_silent_loss.py` still requires the state `incomplete`. Not restored |

Rightly replaced, because the behaviour changed: recovery with two replicas (S1), the speed limit of retention (D1), overrides of a
moved gateway (S7), the extent of an accepted loss (S26), the copies of a backup's files (S25), what a restore archives, the digits in the
console (U8), the stored marker of an invalid reading (G2), the unreported line (V10), the frequency of power-grid-model files (E20), and
the tests of screened variants, whose code is gone (E22). The test of a lasting clock lag sends more often, because an idle connection is
now refused at once (G6).

As strict or stricter:

- T1 keeps its 0.1 MW on a settled version, and adds a limit of 0.01 MW on that version.
- T3 adds the flows of omitted branches to the balance. An unknown one exempts its two buses, like any unknown flow.
- `test_scans.py` compares one more column, without a limit on the look-back. Its reference repeats the product's rule for merging two
  sensors, so only `test_breaker_events.py` tests that rule independently.
- P12 no longer counts as checked if the run misses its target.

## Checks that were relaxed before 0.3.0

| Check | Verdict |
|---|---|
| Past flows within 6 sigma + 0.01 MW (73a5ad1) | Restored in all but two tests. Expected failure: after a trip, flows outside the excerpt exceed it, by under 1 MW |
| Coverage of 0.95 after an unforeseen fault (93f2f9b) | Restored for 9 of 16 cases. Expected failure for 7, at 0.84 to 0.945. `capacitor_bypass` 102 fell from 0.985 to 0.937 during the review, probably with the doubt of connections beside an impedance error (8e1a32e) |
| No false value in `wrong_connection` 14 (8710fea) | Restored |
| Line errors estimated in 0.6 s (1588056) | Restored beside the longer form |
| A gateway is refused at its third batch (1412092) | Restored, plus one batch for each second that the test takes |
| A batch of instances (missing) | Added: the first seed of each of 38 faults, unselected. Expected failure: `outage` has a coverage of 0.90 |
| Invented values, by the true zero injections (1201ec8) | The checker keeps the model's. Expected failure: an injection of exactly 0 is `inferred` at an unmodelled load |
| Energization behind stuck statuses (386c7be) | The checker keeps the exemption, because no reading shows such a trip. The one instance that we saw use it passes without it, and is a test |
| Sigmas within 10% of the reference's (e8f79c9) | Expected failure: protection levels raise up to 3.4% of them over twofold, and some 130-fold |
| Full coverage in the first version (e369b80, 1e88ba1) | Two expected failures, at 0.994 |
| An overdue refresh withholds (3a9dd2e); a reversed gateway's voltages (28a1b89); one search (249701d) | The old forms fail. Each behaviour was chosen, and these cases contradict no promise, so they have no test |
| Excused entries (5d9e7f6), simultaneous faults (35e87dc), a disturbed P12 baseline, damage after verification (d46f3d1), Parquet bytes | Already restored or covered by the fixes of 0.5.0 |

Still lax, and not tried:

- P11 skips the equations of a tie with corrected or unknown parameters, and the Q balance at an unknown shunt. A version does not
  publish those parameters.
- Exemptions look four branches far. `late_reading_error_ratio` has no target.
- P3 excuses flushes after a retry signal. Extra answer buckets are accepted after a restore, because alarms keep adding them.
- The P13 read-back timeout, the lighter scenarios, the instances' search budget, and the missing runs at full size.

## Changes from 2dbfef2 to 072dbf8

A second model-run review read these, without running them. The expected failures of `test_strict_checks.py` are no longer strict.
`test_clock_correction.py` sets the clock further back, by the duration of the restart, with the same assertion. It did not confirm that
passing tests keep the removed expected failures of E8, E12, H9 and J6. The other changes are as strict.

## Changes from 072dbf8 to a43a911

A third model-run review read these. No scenario, benchmark or checker changed. Passing tests keep the removed expected failures of E8,
E12, H9 and J6. These cases were lost or laxer; each is restored, and passes:

| Case | What was lost |
|---|---|
| Q14 (3f93b51, e7cde1e) | The check of the past state's label, and a reading that is sure to have the earlier key. The original test still fails, but was wrong: its second value had another sensor's event time, so nothing conflicted. It now has the sensor's own |
| Q11, Q35, Q37 | The time limits of 15, 4 and 10 s, which had become 120 s |
| Q35 | The crash just after the activation, which one before it had replaced |
| Q36 | The cluster case with current flows |
| J22 | The check that a slow spool disk opens no sequence gap |
| X32 | The original grid of three buses |
| Units of coupled buses (c07efb6) | The case without reactive limits |

Rightly replaced, because the behaviour changed: `sensors_disagree` (Q32), and the age of an expired gateway's readings (Q37).

## The fixture of the status backfill

`test_a_restart_with_a_crew_report_needs_no_archive` failed once under load. Its fixture took a cut right after an append, which two peers can
commit before the local replica shows it. With that replica's writes delayed by 50 ms, three tests failed. The fixture now waits for the
entry, and no assertion or limit has changed. A model-run review, by reading, found it as strict.

## Tests changed by the fixes of T6, X52, Q53 and E21

The model-run tests of these fixes read the changes.

| Change | Verdict |
|---|---|
| `send_readings` has no flush timer (T6) | No assertion is weaker; only accidental heartbeats are gone |
| The unmetered cases of `test_load_step_that_is_unlike_a_restoration_leaves_an_opening_observed` are metered (X52) | Justified, because a hidden restoration gives the same readings. Stricter on false values, weaker on unknown ones |
| The expected failures of Q35, Q36, Q53 and Q61 to Q65 became tests | Q53's test waits for the scan; the immediate case remains an expected failure. Q65's resent one more reading, and its original case is restored. The others are as strict. The new tests of Q71, Q73 and Q74 use mocks |
| Those of E9, E10 and E15 became tests | As strict. The new tests of injection-only sensor plans also pass if everything is unknown |
| The P13 check accepts status 410 for expired data | Its first form accepted it 60 s early, and was tightened. Unchanged without retention; with it, it assumes the oldest possible keyframe |

A further model-run review read all changes from a3682da to e259c57. The return of E21's oscillating load to the expected failures, and the
set-up of `test_evidence_fetch.py`, are not laxer. J33's pause had grown from 2 to 20 s; both are now tested. docs/labels.md promises less in two places,
as costs of fixes: X52's unknown buses, and H9's later listing of a rejected sensor. Both are known issues.

## Crew reports in 0.5.0

They are listed in [crew-report-state.md](crew-report-state.md#changed-tests). An independent, model-run review read the changes of e4607781.
The tests that replace Q110 to Q114 are as strict or stricter. Q36 waits three versions instead of one for a report after a move, during which it is withheld.
Q115's test allows the one late version that the manual states as a limit. Q113's test called the tracker directly, so nothing covered the worker's call;
`test_a_report_is_overruled_when_the_versions_with_its_state_are_lost` now does, on real processes.

## Obsolete reproduction scripts in 0.5.0

All 204 cases ran on `b467698` and again on `9098bd5`, on a busy machine. Each time 190 held, and the others are below.

| Script | Why it no longer runs | Replacement |
|---|---|---|
| D4, D5 | An S3 server of one's own must be declared redundant (Y201). All three cases hold with `archive_is_redundant = true`. | `archive/test_s3.py`: `test_a_denied_read_does_not_count_as_damage`, `test_a_tls_error_within_a_body_is_an_outage`. They have no cluster, so only the scripts cover the live estimate and `accept-loss` in these faults. |
| N201 | It waits for `served-manifest.json`, which is no longer written | `versions/test_confirmations.py`: `test_a_node_without_the_store_follows_the_newest_of_the_manifests_of_an_api_node` |
| S2 `--variant last-version` | It expects a version while every log node is paused, and gets 503 | `versions/test_confirmations.py`: `test_a_head_that_cannot_be_confirmed_is_refused`; `cluster/test_unlogged_version.py` |
| S25 `--object key` | It looks for `cluster.key` in clear in the backup | `archive/test_backup.py`: `test_a_damaged_file_is_restored_from_its_copy` |
| O15 | It runs today's clients against a cluster of 0.2.0. The code for such old peers is deleted, and the changelog has clients upgraded last. | `compatibility/test_client_enumerations.py`, for the order that is now supported |
| N203 | It finds a digit by the former layout of `clock.json` | `ingest/test_spool_files.py`: `test_a_changed_digit_in_each_file_changes_no_reading` |
| B6, only on an overloaded machine | A version under 5 s old passes for the log's restart, and the read is repeated for only 8 s. It got the retry signal of a starting node twice, and held in all three cases later. | None is needed |
| S1 | Its gateway has no `proves_clock` and sends its first batch seconds after the Welcome, so the node [disconnects it once](../docs/gateways.md#clocks). It holds if it reconnects before the batch: all 25 reads are refused. | `log/test_silent_loss.py`: `test_survivors_that_may_lack_entries_refuse_reads_and_keep_the_absent_member` |
| B10 | It waits 120 s for 800 versions, which take 160 s at the idle interval of 200 ms. It holds with a timeout of 400 s. | `archive/test_lost_versions.py`: `test_the_versions_before_a_lost_manifest_are_found_by_number_and_time` |
| B13 | It waits for the compactor to block in `read` on descriptor 0, but jobs now arrive through a socket. It holds if it waits for `recvfrom`. | `compaction/test_lifecycle.py`: `test_a_compacted_file_that_one_disk_stores_wrongly_replaces_nothing` |
| F2, both variants | It runs, but expects a busbar to be de-energized, and its breakers open, on the exact zeros and statuses of its own gateway. Those no longer prove an outage, and the neighbours' zero active power fits an energized bus too. The bus is `reported_dead`, the breakers are unknown, and no sensor is rejected. | `estimation/test_dead_buses.py`: `test_a_busbar_that_only_its_own_gateway_shows_open_is_reported_dead`, `test_an_outage_with_a_witness_is_known`; `alarms/test_conditions.py`: `test_bus_that_is_reported_dead_has_a_loss_of_supply_until_it_is_energized` |
| `check_upgrade.py` | The restore of a backup of 0.4.0 needs `credentials confirm` | The same script with that command; `tests/compatibility` |

## Lasting faults in 0.5.0

| Change | Verdict |
|---|---|
| The expected failures of E1 (460593), E7 (420005), H9, X32, X58, the marginal openings and one busbar split's coverage became tests | The same assertions |
| A test of the twins patches `_estimate_on_topology`, into which the patched code moved | The same assertion |
| `find_invented_values` accepts what the topology before an undelivered operation determines | Laxer only until its correct status is delivered; see [the reason](benchmark-violations.md#two-errors-of-the-checker) |
| The expected failure of E2 (720053) asserts its twin instead | It demanded the impossible: the twin fits within 2.997 sigma |

## Final review of 0.5.0

An independent, model-run review compared the tests below with their successors. "Mutation" means that the successor fails when the rule is removed from the source.

| Tests of 0.4.0 | Verdict |
|---|---|
| `test_overruling`, `test_withheld_reports`, `test_status_backfill`, `known_bugs/test_crew_reports` | As strict, or overturned, as [listed](crew-report-state.md#changed-tests) |
| `test_crew_report_invariant`, `test_late_evidence`, `test_evidence` | **Laxer.** The reference model of operations and seven histories of statuses were lost. Two mutations passed the rule and invariant tests: an expired status agrees, and a flagged copy clears a dispute. Restored in `test_crew_report_statuses.py`, which catches both. One history failed; [fixed, but for Q116](crew-report-state.md#statuses-from-before-a-report). The model no longer expects a late agreement to apply a report, and allows an overruling one version later if the report is withheld meanwhile. |
| `known_bugs/test_events_after_openings` | All ten are tests with the same inputs. Six assert `reported_dead`, as decided for exact zeros. |
| `known_bugs/test_gateway_clocks`, `test_clock_offsets` | As strict, or they assert the flag where nothing proves a time. The lookup replaces `acknowledged_us` (mutation). |
| `known_bugs/test_storage_limits` | S8, S12, S31, R32 and A28 are tests. M6 asserts a refusal without loss, and S34 the warning; S34 stays a known issue. |
| `test_lateness` | In `test_scheduling` and `test_watermark` (mutation of the bound). Attempts are no longer discarded for lateness, nor is that promised. |

| Reproduction | Verdict on its replacement |
|---|---|
| S1 | It covers the replica (mutation), but not that a read asks the replica. Added: `test_a_replica_that_may_lack_acknowledged_entries_scans_no_readings` (mutation). |
| B10 | Stricter on the search (mutation): no margin of 130 versions, and lookups by time. It has no `restore`, and compares manifests, not states. |
| B13 | As strict (mutation), on every replica |
| F2 | Overturned by the decision on exact zeros. It asserts the exact buses, no wrong value and no rejected sensor; the console's test covers the cluster. |

| Later change | Verdict |
|---|---|
| `test_isolating_a_breaker...` | The flows after the collapse moved by the same 5.7 MVA before the change; only the warning's reach grew. But it allowed the warning in every later step. Now only in the next one, which must switch no current. |
| E30, E41, E42, Q102 | [Known issues again](undecidable-cases.md#review), the first three with strict expected failures |
| E2's twin, with 60 fits instead of 12 | It has no fault, and the limit is still 3 sigma |
| The expected failures of E31, S12, T3 (`dead_bay`) and T7 became tests; `centres/test_clusters.py` | As strict or stricter. The latter no longer passes on an empty alarm list. |
| More gateway processes with TLS in the benchmark | The same traffic, but a gain from it is the simulator's |
| 1a2b4ce8; 38acb618 | They follow a header's size and a moved stub, with the same assertions (mutation for the latter) |
| tests/topology and `test_balancing.py`, b62d0de1 to e70ebad4 | Only added assertions and cases. The load model gains a fixed cost, with the same limits. The harness's raw gateways now set `proves_clock`; `test_hidden_leads.py` covers the others (mutation). |
| `put_segment` in `test_live_blobs.py` no longer hedges | The same assertions, and correct for a test that names one copy. But the ambiguity that it avoids was [a product fault](life-cycle.md#an-independent-test-of-retention). Added: `test_every_replica_pins_the_same_copy_of_a_hedged_blob`, which fails without the fix. |

## The console's test of a line with a flow

`test_a_line_with_a_flow_is_not_drawn_as_open` failed on busy cores because of [E144](bugs/E143-E144-failures-on-overloaded-cores.md), a fault of the estimator. Its cluster now has the right model, and only the page's is wrong.
The assertion about the drawing is the same, but the estimator's part is left to `known_bugs/test_cold_start.py`, without a cluster. A model-run review, by reading only, found it as strict for the console, and narrower from end to end.

## Changes for 0.6.0

Each was read by a model-run reviewer who had not written it, unless the row says otherwise.

| Test | Change | Verdict |
|---|---|---|
| contingency/test_runs.py, the failed preparation | Required `incomplete`, which was R510; now the whole, secure run | Stricter |
| compatibility/test_stored_cluster.py | The model of 0.5.0 must be reported as outdated | As strict |
| model/test_powsybl.py, CGMES measurements and the unreadable file | An unambiguous tap sensor (F512); the message names the line | As strict; stricter |
| model/test_raw.py, `REFUSALS` | A repeated branch now loads (F651), and two other refusals replace it | As strict |
| topology/test_offline.py, the switch without a sensor | Required an inferred selector, which was E502 | As strict |
| topology/test_ambiguities.py | One precondition | As strict |
| metadata, `test_the_next_change` | One of two members is silent: the spare is now added | As strict |
| log/simulation.py, rollout/test_old_disk_images.py | The coordinator's drain schedule; two more scenarios | As strict; stricter |
| archive/test_backup.py, centres/test_registries.py, telemetry/test_report_renewal.py | A snapshot's parent; the stamp that caused A505; O42 passes | As strict or stricter |
| connectors/test_rules.py and its harness | The station confirms its empty queue | As strict |
| ingest/test_client_arrays.py, rollout/test_overrides.py | Also expect the retired index's flag (C602), and the refusal (C605) | As strict; stricter |
| The expected failures of E144, N210, Q116 and one of E29 | Ordinary tests | As strict or stricter |
| console: the trend's export, and lost generation | A frozen version; the exact substation | As strict; stricter |
| settings/test_moving_equipment.py | [Failed once on busy cores](bugs/T1-base-mismatch-with-an-unknown-reactance.md). A version with an unknown reactance must now have its own flow error as the base mismatch, within the same 0.1 MW, and list the assumption. | As strict |
| archive/test_live_blobs.py, the alarm list's copy | Stubs the steps that now precede it and need credentials | As strict |
| centres/test_gateway_pair.py, held batches (new) | Failed once on busy cores. A reconnection replaced the table that the test had injected; forcing one gave the same failure, and passes now. | As strict |
| console/test_past_views.py, an operation after the shown version | [Failed once after a silence](bugs/T7-revision-test-after-a-silence.md). It allows a listed unknown position, and now checks the time of the comparison. | As strict: a console that was changed to compare with the wrong time fails it |
| archive/test_histories.py, A510 and A511 | They name the same snapshot, and the default must now refuse | As strict |
| The expected failures of D652, D653, D654 and D607 | Ordinary tests in connectors/. D607 has four cases, and allows no value. The rest of D654 has a new expected failure. | As strict; D607 stricter |
| connectors/test_iec104.py, `Rtu`; connectors/simulated_devices.py | Its frames acknowledge the first interrogation, and the former frames have their own case; queued answers outlast a connection | As strict; stricter |
| The expected failures of E32, of E51's seed 950232, and of T3's seeds 13213 and 13801 | Ordinary tests with the same assertions. Why 950232 holds was not traced. | As strict |
| estimation/test_islands.py, the bus without readings; topology/test_offline.py and test_assumptions.py, the assumed opening; console/test_diagrams.py, the followed line | Required de-energized on unconfirmed statuses, which was T3; now exactly `reported_dead`. A new case with a meter stays de-energized. | As strict |
| log/simulation.py, log/incarnation_simulation.py | Live completeness is checked against delivered entries instead of visible ones. Added: each delivered entry is on two disks. | As strict |
| log/test_simulation.py, the reconfigurations | Seeds 0 to 59 instead of 0 to 39, with the same thresholds. New messages shifted the random stream, and the count of failed joins fell from 11 to 10, where it must exceed 10; over 200 seeds, from 148 to 140. | Laxer, with the same count from more seeds. It must now exceed 15, the former rate; the rarest event occurs 23 times. |
| log/test_replication.py, the stalled disk; log/harness.py, compaction/test_lifecycle.py and test_stored_format.py | `queue_bytes` is set to the former limit; `wait_for_stored_cut` is what `wait_for_cut` was | As strict |
| ingest/test_polling.py | Two whole batches in one read now go to the kernel instead of Python, and four new inputs must not; the outputs' test runs with and without the thread | As strict |
| telemetry/test_prepared_frames.py, estimation/test_search_cost.py | Spies follow the code, with the same assertions | As strict |
| archive/test_verified_copies.py, the audit file | Its stub has the node's role, with the same assertions | As strict |
| topology/test_past_states.py, whatif/test_worker.py, versions/simulation.py | Decoding is always by area; stubs follow the code, and the traced estimator forgets a discarded area | As strict; the simulation stricter |
| history/test_cluster.py | Failed once on busy cores, when a node removed a directory under `Path.glob`. It uses `glob.glob` with the same pattern. | As strict |
| verification/test_resources.py | `server_cores` includes compaction (K84): exactly 2.0 instead of 1.75 | Not yet checked |
| console/test_diagrams.py, the hollow transformer | [Disconnects the substation](bugs/console-diagram-tests-after-reported-dead.md) instead of the transformer, which would be only `reported_dead`, with the same assertions | As strict |
| estimation/test_blackouts.py, the older scans; the expected failure of X701 | Allows no dead bus at all; the expected failure now has the case at a tie | Not yet checked |
| ingest/test_shares.py, the burst | Failed once on busy cores ([C762](bugs/C762-burst-in-one-group-commit.md)). The case is unchanged, and a second one delays every round. | Not yet checked |
| console/test_workflow.py, the shared alarm | [Failed once with two groups](bugs/T8-silence-in-two-alarm-groups.md). It first silences one gateway that adjoins all areas, with the same assertions. | Not yet checked |

| Reproduction script | Why it no longer holds as written | Replacement |
|---|---|---|
| C502b, C502c | One asks an API node in the cut-off site; the other expects a replacement where a drain now waits | The first replacements were laxer. `test_a_repair_passes_over_a_spare_that_accepts_connections_but_can_open_none` and `test_a_drain_waits_for_a_spare_that_can_join` are as strict for the log; etcd's refusal of a spare has no test. |
| C505 | It asserts a repair into one rack, which is now refused | log/test_reconfiguration.py and the simulation. The move back has only a unit test, and held once on real processes. |
| C604 | Its model change is now refused | rollout/test_ended_doubts.py |
| D608, and the gateways' fault check | One counts the readings that end a buffered value; the other lists from before a tag that the device truncates (inferred) | Corrected copies hold |
