# The benchmark: strict readings of the definitions, at a cost that allows constant use

## Problem

The benchmark shares a machine with the cluster, yet must check 20 versions per second of 400,000 values for 90
clients, and must also work on 1,000 machines that exchange nothing but small files.

## Who decodes what

Decoding one area takes about 50 microseconds. The 90 clients subscribe to 2,350 areas, so decoding everything at 20
versions per second would take 2.3 cores before any check, and checking one whole version takes another 9 ms.

| Option | Outcome |
|---|---|
| Each client decodes and checks everything | About 4 cores by those figures, and a whole-grid client delays the others in its process by 25 ms |
| Record the bytes and check afterwards | Gigabytes for a five-minute run |
| One inspector checks everything; clients hash each area and decode only those with a pending step | Chosen. The inspector took 42 ms per version, of which 15 ms was NumPy copying padded records field by field. |

On `normal.toml` at 9 versions per second, the 90 clients then cost 0.39 cores and the inspector 0.46.

The hashes tie every client's content to what the inspector checked. A whole-grid client that decoded all areas would
see a step up to 15 ms later than measured.

## Choices where a definition allows several readings

- **One sample per step and client**, not the first client to see the step. With the first, a dead API node would be
  invisible as long as one client used the other.
- **The quadratic mean of per-version error ratios**, not the ratio of pooled errors. In the 100 ms after a power flow
  the reference has no exception reports yet; one such version in five would dominate the pooled denominator and hide a
  poor estimate in the other four. Voltages and powers have separate ratios, because megawatts would swamp per-unit values.
- **P12 needs a baseline from the same run.** A missed target with queries running does not show that the queries caused
  it, so P12 is then left out of `checked_promises` instead of being passed or failed.
- **A missing summary is an error.** Otherwise a participant that crashed on a violation would improve the result.

## Checks that were wrong at first

- The tie check required both breakers to be known and closed. The planted disagreement was not found, because the tie
  lay beside an outage. It now also applies wherever both ends carry flow, and on its first real run found ties with an
  unknown breaker whose ends differed by 1.5 MW.
- A trusted breaker behind a silent gateway passed the sampled check, which exempted on-change sensors altogether.
- An HTTP poll that waited 2.7 s in a paused node got a version "from the future". The as-of time is now compared with
  the response's arrival, and its age with the request's departure.
- A diverged estimate (1,587 +- 2 Mvar at a bus with -0.9) violated nothing: its neighbours were unknown, so no balance
  involved it, and the accuracy targets only count. A value far from all true values of the last 5 s is now a violation.
- At 60M readings/s on one shard, two gateways had flushes "without any response". Both had received a retry signal,
  held the following flushes back as they should, and were still waiting for replay credit when the process stopped,
  10 s after the run; the refused flush itself had been acknowledged by then. Such a flush is now excused, but only if
  acknowledgements were still arriving in the last second. The record does not say whether a flush was transmitted,
  which would make this check exact.
- A wrong status was exempt as undetectable if the flow was below 10 sigmas of one sensor. That excused 25 s of a live
  bus shown as de-energized beside three voltage readings of 1.03 per unit, and a flow of 0.65 MW that ten sensors
  measured. The rule now fuses the branch's sensors and considers voltages behind it.
- `faults.toml` showed a gap of 6.7 s for one paused log node. Its peer, killed 6 s earlier, had needed 11 s to become
  ready on a busy machine, so two of three replicas were down. The report now counts overlapping faults, and the
  scenario's log faults hit three shards. On a tenth of the grid the longest gap of 21 faults was then 609 ms.
- The test of planted bugs failed once on two cores: P8 went undetected. The guess was that a stale status, another planted
  bug, had hidden it. In fact the planted P8 bug had never run, because the API answers a query for the as-of time without a
  history node. P8 was reported only as a side effect of the P4 bug, and only if the first query's area had an observed value.
  The bug now gives history nodes the newest cuts, and the test requires each bug's own evidence, not just the promise's name.
- P12 passed a load that took p99 freshness from 240 to 260 ms, since that is under 1.25 times. The promise is about the target,
  so that is now a violation. A what-if burst was also averaged over the rest of the run, and is now judged while it lasts.
- CPU was summed over the processes alive at each sample, which missed a child process that lived for under a second.
  Memory growth was the difference of two samples, so one what-if could decide it.
- A false `open` on the only branch to a bus without load or voltage sensor was exempt as a breaker, but the bus's 0 per unit
  counted as an error, and gave an error ratio near 100 in a third of the seeds at 9,500 buses. No reading contradicts it,
  so such a bus is now exempt too, unless one of its readings is significant.

## Whether the load generator disturbs the servers

Log nodes spent about 3 cores' worth of time runnable but waiting, on a machine that was a third idle. The guess was that gateways
and clients, once woken, preempt the server that woke them. One storm each (seed 101, commit `f3e59a7`, a machine that ran nothing
else), in this order:

| Placement | Freshness p50 / p99, ms | Log nodes waiting, cores | Withheld by the hypervisor, cores |
|---|---|---|---|
| Default | 285 / 425 | 3.4 | 0.65 |
| Load on CPUs 0 to 8, servers on the rest | 261 / 388 | 3.1 | 0.07 |
| Load under `SCHED_BATCH` | 250 / 396 | 2.9 | 0.03 |
| Separate CPUs, and six client processes instead of three | 256 / 373 | 3.1 | 0.03 |
| Default again | 248 / 362 | 2.8 | 0.01 |

The first four rows suggested a gain, and the fifth showed that it was the hypervisor. Pinning each log node and worker to a CPU
of its own had left p99 unchanged too (451 ms, at commit `5a040d9`). The benchmark therefore places nothing, and reports `stolen_cores`.
When the host withheld about 8 cores, a storm with TLS produced 24 versions in 45 s.

## Cutting a node off on one machine

Blocking a node's listening ports leaves its outgoing connections intact, and blocking their source ports misses each
new one. A node that will be cut off therefore runs under its own group ID, and an nftables rule adds the source port
of every packet from that group to the blocked set.
