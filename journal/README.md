# Design notes

Each note records one mechanism or check: the problem, the options with their figures, and what failed. A note describes the release in which it was
written, so its paths and figures can be out of date. [docs/](../docs/architecture.md) describes the present.

## Gateways and clocks

| Note | Subject |
|---|---|
| [field-protocols](field-protocols.md) | Reading IEC 104, DNP3 and C37.118 devices: freshness rules and speed |
| [gateway-port](gateway-port.md) | The CPU cost of 60,000 batches per second over TLS |
| [admission-control](admission-control.md) | Refusing overload, and giving replay only spare capacity |
| [reported-intervals](reported-intervals.md) | Why a batch claims an interval of event time instead of a sequence number |
| [repetitions](repetitions.md) | Retracting repeated positions after a crash |
| [spool-files](spool-files.md) | Checksums and copies of a spool's JSON files |
| [sensor-definitions](sensor-definitions.md) | Translating wire indices after a restore |
| [following-membership](following-membership.md) | How clients learn of new nodes |
| [cluster-clock](cluster-clock.md) | A median clock that tolerates one wrong one |
| [clock-proofs](clock-proofs.md) | Proving a gateway's clock right |
| [slow-gateway-clocks](slow-gateway-clocks.md) | Detecting a slow clock. **Replaced** by clock-proofs. |
| [suspected-loss-of-three-spooled-readings](suspected-loss-of-three-spooled-readings.md) | An open report that was never reproduced |

## Log and storage

| Note | Subject |
|---|---|
| [log-protocol](log-protocol.md) | The leaderless protocol, and the rules that were refuted |
| [damaged-disks](damaged-disks.md) | Disks that lose entries without a trace. Its fallback for an absent peer was **removed** with [S1](bugs/S1-reads-omitted-acknowledged-readings.md). |
| [one-writer](one-writer.md) | Standby connections, one writer for each shard, and overload |
| [log-write-path](log-write-path.md) | Direct writes, and their CPU cost |
| [log-costs](log-costs.md) | What the log's bytes and cores consist of |
| [packed-batches](packed-batches.md) | From 10 to 4.5 bytes per reading |
| [compaction](compaction.md) | Invertible Parquet files; off by default since 0.3.0 |
| [disk-budget](disk-budget.md) | One budget for a disk's background work |
| [stalled-disks](stalled-disks.md) | Serving frames from memory while a disk stalls, telling gateways, and pacing the third copy |
| [life-cycle](life-cycle.md) | Archive, retention and backups |
| [soak](soak.md) | An hour at full grid size, and what its rehearsals found |
| [incarnations](incarnations.md) | Keeping a restored cluster apart from the earlier one |

## Versions and metadata

| Note | Subject |
|---|---|
| [version-protocol](version-protocol.md) | Sequencing and committing versions |
| [as-of-lag](as-of-lag.md) | How far the as-of time trails the clock. Its controller was **replaced** by attempt-scheduling. |
| [attempt-scheduling](attempt-scheduling.md) | Watermarks instead of a timer, and attempts that steps trigger |
| [tail-of-steps](tail-of-steps.md) | Close steps, false steps, the pause for searches, and frames that are built on arrival |
| [very-late-gateways](very-late-gateways.md) | Why versions became emptier on a slow host, and a longer lag without positions |
| [tail-amplifiers](tail-amplifiers.md) | Hedges, failovers and searches that made a late step later, and what did not pay |
| [accuracy-at-steps](accuracy-at-steps.md) | Why small runs have high error ratios, and the sigmas of a version exactly at a step |
| [result-shard](result-shard.md) | Storing versions apart from readings |
| [confirmations](confirmations.md) | Logging manifests and audit records before they are confirmed |
| [metadata-store](metadata-store.md) | Hedged requests to etcd, and the embedded store |
| [metadata-load](metadata-load.md) | Why etcd took 1.4 cores, the relay for polls, and what a commit waits for |
| [damaged-metadata](damaged-metadata.md) | Detecting and healing a corrupt etcd member |
| [failover](failover.md) | Resuming within 1 s after one node fails |
| [machine-failover](machine-failover.md) | The loss of a whole machine, and an hour's soak test. Its fixed extra lag was **replaced** by attempt-scheduling. |
| [shard-map](shard-map.md) | Adding shards, and moving areas between them under load |
| [automatic-repair](automatic-repair.md) | Replacing lost replicas and etcd members, and changing the hosts of a running cluster |
| [two-centres](two-centres.md) | A backup control centre: two clusters against three sites, and a lease on crew reports |
| [overload-feedback](overload-feedback.md) | Why the storm collapsed on a slow machine |
| [model-changes](model-changes.md) | Permanent keys, and activating a model without a stop |

## Frames

| Note | Subject |
|---|---|
| [latest-value-table](latest-value-table.md) | A table that does not depend on arrival order |
| [voting-and-fusion](voting-and-fusion.md) | Combining redundant sensors |
| [measurement-model](measurement-model.md) | Scans, deadbands and gateway status. Its crew reports are **replaced** by crew-report-state. |
| [crew-report-state](crew-report-state.md) | A crew report's state as part of the version |

## Estimator: numerics

| Note | Subject |
|---|---|
| [partitioning](partitioning.md) | Areas and the merge tree |
| [boundary-exchange](boundary-exchange.md) | How areas agree |
| [admm-comparison](admm-comparison.md) | Pairwise consensus against the merge tree. ADMM was **removed** in 0.3.0. |
| [estimation-kernels](estimation-kernels.md) | Sparse kernels, and where their time goes; continued in stage-kernels |
| [observability](observability.md) | Labels from the null space |
| [sigma-calibration](sigma-calibration.md) | Sigmas for readings of different ages; continued in final-checks |
| [settings](settings.md) | Taps, shunt steps and generator status |

## Estimator: field faults

| Note | Subject |
|---|---|
| [bad-data](bad-data.md) | Residual tests and gateway quarantine. **Replaced** by competing-explanations. |
| [breaker-tests](breaker-tests.md) | Testing statuses against flows. Its rules are **replaced** by competing-explanations and topology-doubts. |
| [competing-explanations](competing-explanations.md) | One search instead of 45 rules. Its profile of a change is **mostly replaced** by event-alignment. |
| [event-alignment](event-alignment.md) | Advancing old readings by fitted events |
| [topology-doubts](topology-doubts.md) | Wrong positions that leave no residual |
| [protection-levels](protection-levels.md) | Sigmas that cover a second, hidden fault |
| [line-parameter-errors](line-parameter-errors.md) | One level of impedance error for the whole grid |
| [noise-bursts](noise-bursts.md) | Weighting bursts of noise |
| [unforeseen-faults](unforeseen-faults.md) | Faults that have no hypothesis |
| [exact-zeros](exact-zeros.md) | Why one gateway's zeros prove no outage |
| [gateway-disputes](gateway-disputes.md) | Gateways that freeze but keep their noise |
| [late-gateways](late-gateways.md) | False values beside late and silent gateways |
| [benchmark-violations](benchmark-violations.md) | Causes of N210, E27 and E29, and their fixes |
| [pegase-wrong-answers](pegase-wrong-answers.md) | Each remaining cause of E29, and three rules that keep suspects in a conclusion |
| [lasting-faults](lasting-faults.md) | Keeping a fault's evidence until the next search; the fixes of E1, E7, H9, X32 and X58; their cost in coverage |
| [stalled-gateways](stalled-gateways.md) | Gateways with deadbands that freeze |
| [needless-withholding](needless-withholding.md) | What the lost coverage consists of; false disputes; why late gateways cost values |
| [border-paths](border-paths.md) | The energization of buses without sensors, across areas |
| [undecidable-cases](undecidable-cases.md) | The claimed twins of E30, E41, E42 and Q102, their review, and the rules that were not adopted for them |
| [final-checks](final-checks.md) | The last check of every state's labels and sigmas |

## History, what-ifs and alarms

| Note | Subject |
|---|---|
| [bitemporal-history](bitemporal-history.md) | Building frames for a past time. Its estimate of the whole grid is **replaced** by past-states. |
| [past-states](past-states.md) | Revising a published version |
| [what-if](what-if.md) | Base case, unknown inputs and solver |
| [what-if-speed](what-if-speed.md) | Hints for variants, a regional solver that lost, and why long cascades miss 3 s |
| [what-if-bursts](what-if-bursts.md) | Why 90 what-ifs at once multiplied themselves and delayed versions |
| [contingencies](contingencies.md) | N-1: eight outages on one factor, its accuracy, and runs without a leader |
| [switching-orders](switching-orders.md) | Judging disconnectors and unknown positions step by step |
| [unit-statuses](unit-statuses.md) | One status for each generator in a what-if |
| [alarms](alarms.md) | One durable list. Its rule for recurrences is **amended** by unacknowledged-alarms. |
| [unacknowledged-alarms](unacknowledged-alarms.md) | No alarm closes unseen; gaps in the evaluation |

## API, console and access

| Note | Subject |
|---|---|
| [staleness](staleness.md) | Deciding that a version is the latest, and current |
| [subscriptions](subscriptions.md) | Delivering versions to 90 clients |
| [state-export](state-export.md) | Encoding 75 MB of JSON |
| [client-isolation](client-isolation.md) | A share of each resource for each client |
| [http-input](http-input.md) | Limiting what is parsed before a refusal |
| [api-access](api-access.md) | Browser sessions and origins. Its audit trail is **amended** by confirmations. |
| [credentials](credentials.md) | The cost of TLS, and HMAC tokens. The tokens are **replaced** by signed-registry. |
| [signed-registry](signed-registry.md) | A signed list of credentials, and a certificate for each node |
| [console-rendering](console-rendering.md) | Drawing 38,000 buses |
| [console-certainty](console-certainty.md) | Screens that claimed more than the estimate |

## Processes, installation and models

| Note | Subject |
|---|---|
| [supervisor](supervisor.md) | Starting, restarting and stopping processes |
| [job-runner](job-runner.md) | One runner for child processes, and telling a hung child from a starved one |
| [priorities](priorities.md) | Niceness, and why the idle policy serves only compaction |
| [kernel-cache](kernel-cache.md) | A cache of compiled kernels that survives damage |
| [model-import](model-import.md) | Reading MATPOWER, pandapower and power-grid-model files |
| [topology-processor](topology-processor.md) | Node-breaker substations ahead of the estimator; RAW, CGMES and XIIDM; `model check` |
| [switch-statuses](switch-statuses.md) | Wrong switch statuses that no meter contradicts, and crew reports that last until withdrawn |
| [substation-cost](substation-cost.md) | The cost of node-breaker models in versions, what-ifs, past states, alarms and imports |
| [node-breaker-memory](node-breaker-memory.md) | What the memory of node-breaker grids consists of, and its limits in workers, past states and what-ifs |
| [study-cases](study-cases.md) | Exports for planning tools |

## Speed

[Performance](../docs/performance.md) has the current figures.

| Note | Subject |
|---|---|
| [baseline](baseline.md) | The first measurement of the whole storm |
| [figures-of-0.2.0](figures-of-0.2.0.md) | The figures with which later notes compare |
| [figures-before-0.5.0](figures-before-0.5.0.md) | The manual's figures while 0.5.0 was developed, and those of overload and isolation |
| [figures-of-0.5.0](figures-of-0.5.0.md) | The storm, other loads and `field_pegase` in release 0.5.0 |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The storm and `field_pegase` with the fixes of 0.6.0, against 0.5.0 |
| [figures-of-0.4.0](figures-of-0.4.0.md) | The storm as published with 0.4.0, against 0.3.0 |
| [roofline](roofline.md) | What each stage needs, and what it takes |
| [where-the-time-goes](where-the-time-goes.md) | The storm by phase and by cause of delay, beside the limit, after each large change |
| [last-flush](last-flush.md) | What a step's frames wait for, and acknowledgements in a thread |
| [log-kernels](log-kernels.md) | The log nodes' kernels wait for memory; faster kernels that gained nothing measurable in the storm |
| [attempt-latency](attempt-latency.md) | Shortening an attempt |
| [column-tables](column-tables.md) | Vectorized passes, tie briefs, huge pages and fewer wakes; designs for fewer hops that were not built |
| [tiled-fronts](tiled-fronts.md) | The merge tree in register tiles, ends by column, a start from flow readings; why prefetching gains little |
| [stage-kernels](stage-kernels.md) | Structs, stages and vectors in an attempt; its roofline; why no factorization is held |
| [searches-at-full-size](searches-at-full-size.md) | Searches at 38,000 buses; continued in idle-searches |
| [idle-searches](idle-searches.md) | Searching only while a worker waits |
| [search-cost](search-cost.md) | Cheaper searches, and what happens when they fall behind; continued in search-throughput |
| [search-throughput](search-throughput.md) | Faster and fewer searches, and withholding less while they are late; continued in search-capacity |
| [search-capacity](search-capacity.md) | Searches that are 13% cheaper, and a longer pause for them |
| [separate-machines](separate-machines.md) | From 12 to 1,000 machines |
| [nine-machines](nine-machines.md) | What a version waits for on nine machines; the placement of writers, slow hosts and takeovers |

## Simulator and checks

| Note | Subject |
|---|---|
| [synthetic-grid](synthetic-grid.md) | A grid of any size whose power flow converges |
| [simulator-ground-truth](simulator-ground-truth.md) | Truth that every machine derives from the seed |
| [simulator-traffic](simulator-traffic.md) | 20 million readings per second from real clients |
| [field-conditions](field-conditions.md) | Random instances of field faults and timings |
| [reference-estimator](reference-estimator.md) | An independent, centralized estimator |
| [benchmark](benchmark.md) | The measurements and the promise checker; continued in false-value-check |
| [false-value-check](false-value-check.md) | Checking every version for false values |
| [independent-fault-check](independent-fault-check.md) | Each promise against what clients recorded under faults, by release |
| [overlapping-faults](overlapping-faults.md) | Damaged disks during model changes and upgrades |
| [storage-audit](storage-audit.md) | Trying to lose data in the archive and in backups |
| [changed-tests](changed-tests.md) | Reviews of tests that were changed or relaxed |

## Notes on single bugs

[bugs/](bugs) has a note for each bug or group of bugs: how it was found, its cause, the fix and the rejected fixes. A file's name
starts with the IDs that it covers, so `ls journal/bugs/*Q35*` finds one. An ID's letter is only a rough guide
to its subject: A alarms; B, D and R backups, archive and restores; C, N, Q and S the cluster under faults; E, V and X the estimator; F files; G and J gateways
and their clocks; H history; K and L clients and the API; M and O administration and model changes; T faulty tests; U the console; W and Z what-ifs; Y various.
Most bugs that 0.5.0 fixed are in the note of the mechanism that fixed them, so search this directory for the ID. Those mechanisms also **replaced** many single fixes: clock-proofs
those for gateway clocks, crew-report-state the marks against crew reports, exact-zeros the tests of supplying flows, unit-statuses the rules for generators,
and signed-registry those for revocations. [Known issues](../docs/known-issues.md) lists the open bugs.
