# Two control centres

## Problem

A utility must have a backup control centre. A quorum over two sites cannot survive the loss of either: the site with the
majority is a single point of failure. `init` therefore refused two sites.

## Invariants

These were written before the code.

| | Invariant |
|---|---|
| I1 | No centre needs the other to store a reading, publish a version or accept a command. |
| I2 | A gateway keeps each batch until every centre has acknowledged it. Past a stated limit it drops, for the lagging centre alone, only batches that the other has acknowledged. The dropped claims are a sequence gap there. |
| I3 | A centre's clock, model and flow control affect only what the gateway sends to that centre. |
| I4 | Copying only adds records to sets, or raises a register in a total order. So any order, repetition or loss of messages converges once the link returns. |
| I5 | A version whose as-of time follows the acknowledgement of an override, at either centre, reflects that override or is delivered with the warning that overrides may be outdated. |
| I6 | A record is applied only to the sensor with the same definition. One that cannot be applied causes the warning of I5. |
| I7 | A copied alarm command affects only an occurrence that overlaps the one that its author saw, at no higher priority. |
| I8 | A credential that either centre has withdrawn is never valid again at a centre that has heard of that. |
| I9 | A client sends a version number, revision or alarm ID only to the centre that gave it. |
| I10 | A cluster without a partner does no work for any of this. |

## Two clusters, or one over three sites

One cluster over three sites needs no copying, has one history, and fails over in under a second. `experiments/two_centres/three_sites.py` measures what the
distance costs: 600 buses, 60,000 readings/s, TLS, etcd, one host for each site, and 536 steps. The kernel had no netem, so a proxy delays the traffic between sites.
With 0 ms the traffic passes the same proxy. That run stands for one centre of a pair, whose live path never crosses the link. The runs alternated, on four cores of a busy machine.

| Round trip between the hosts | Acknowledgement p50, ms | Freshness p50, ms | Freshness p99, ms | Violations |
|---|---|---|---|---|
| 0 ms | 13, 14, 14 | 84, 93, 90 | 141, 169, 150 | 0 |
| 20 ms | 34, 34, 34 | 282, 315, 306 | 425, 474, 412 | 0 |

An acknowledgement pays one round trip, as expected. A version pays about ten. They were not traced; frames, each sweep of the merge tree, the stored parts and the commit all cross the link. That alone
misses the target of 250 ms, on a grid that is 60 times smaller than the real one. Keeping all workers at one site would save the sweeps; that was not tried.

| | Two clusters | Three sites |
|---|---|---|
| Sites | The two that a utility has | A third, with two hosts |
| Freshness | That of one centre | About 200 ms more |
| After the loss of a site | 2 to 6 s; new version numbers | Under 1 s (the target of [automatic-repair](automatic-repair.md)) |
| Both centres work during a partition | Yes, with a warning | Only the majority |
| A bad upgrade or a lost metadata store | Stops one centre | Stops all |
| Cost | Twice the servers, six copies of a reading, twice the gateways' bandwidth | One cluster |

**Two clusters were chosen.** Three sites remain right for rooms or racks that are a millisecond apart.

## Gateways

| Option | Verdict |
|---|---|
| Two independent `GatewayClient`s behind one object | Rejected. Each would stamp its own event times. One that has never reached its centre has no sensor table, and could not even spool. |
| One spool with a reference count for each centre | Rejected. After a restart nothing says who has a record, so days of one centre's backlog would be replayed to the other too. |
| One buffer and one chain of claims; a `Delivery`, a spool directory and clock samples for each centre | Chosen |

- The translation of wire indices, written for restored clusters, also covers a centre whose model lags. When one centre extends the gateway's table, the other's open connection needs a
  translation at once, or its node rejects the new indices for good.
- Clock samples are separate (`ClockJudge`), because one list with two cluster clocks would let a wrong one flag readings at both. But then a reboot during one centre's outage left its whole backlog without a proof.
  So a sample that agrees with the gateway's clock is also given to a centre that is unreachable.
- A queued batch took an estimated 500 bytes of memory even when spooled. For one cluster, an outage stops everything anyway. In a pair, a centre that is away for days would have exhausted the gateway that feeds the other.
  Whole segments now leave memory (`gateway_cold_segments.py`).
- `drain` does not wait for an unreachable centre, because every documented program would hang during an outage.

| One flush of 30 readings with its acknowledgement (`gateway_cost.py`) | Python opcodes | CPU, best of 15, three runs |
|---|---|---|
| Before | 1,811 | 41, 50, 44 us |
| One centre, after the split | 1,858 | 45, 45, 49 us |
| One centre, deciding on a heartbeat only in an empty flush | 1,786 | |
| Two centres, before that change | | 59, 70, 64 us |

The machine's noise exceeds the difference, and it has no instruction counter, so the opcodes decide.

## Overrides

The newest record of a target holds, whatever the order of arrival, so the centres only need the union of their records. Each API node *pulls* the partner's. Nothing is
queued or elected, and a trial restore of a backup can only read.

**The warning.** The obvious rule, "warn after 3 s without contact", breaks I5: for those 3 s the cut-off centre applies a withdrawn report in silence. So contact is a lease, and a
write that the partner has not confirmed waits until every lease that can lack it has ended. The rules are in `centres/override_copier.py`.

| Rule that looks right | Schedule that breaks it |
|---|---|
| A write is acknowledged at once | The link is cut; north withdraws; south's lease has 3 s left |
| A lease runs from the end of a pull | The reply is slow, and the link fails behind it |
| A lease covers every version | A version from just before the copy lacks it |
| A record that cannot be stored is skipped | The sensor differs in south's model, or north's clock dates the withdrawal ahead |
| A lease outlasts a model change | A copy lands under a moved sensor's old key, after the change has copied its overrides |

`tests/centres/test_override_simulation.py` runs the real copier of four nodes on a virtual clock, and shows that the first four each break the invariant. The first 30 seeds missed the second until
replies could outlast the start of a partition. The last is argued, not simulated.

The wait costs 3 s for every override while the partner is away. Skipping it needs proof that no API node has granted a lease lately, and so shared state; that is not built.

**What is compared.** Digests of buckets by creation time, which log nodes keep only once a partner has asked. With 10,000 records of the last three hours, in one process:

| Buckets | First pull | A pull without a change | After one write |
|---|---|---|---|
| 6 hours | 951 ms | 0.3 ms | 227 ms, in the loop that delivers versions |
| A minute while recent, then an hour; definitions cached | 383 ms | 0.3 ms | 0.5 ms, in a new minute |

A time window instead of digests was rejected, because a paused node can append a record arbitrarily late.

**Overruled reports.** Each centre derives that from its own readings, and at first it was not copied. But a centre that returns copies a report within a second, and the readings that overruled it only
after hours of replay. The partner now exports an overruled report as the marked copy that release 0.4.0 logged, which every reader still honours.

**Renewals** of a report that lasts until it is withdrawn are ordered by their first entry, so none outranks a withdrawal at the other centre. But the withdrawal leaves the log's window after 7 days,
and the partner's renewals outlasted it after any partition of over 3 days (O41). So the newest record of a hand-operated switch is renewed too, as a *tombstone*, while the partner does not confirm a copy or a
replaced record would outlast it. A tombstone ranks just below its first record, so it also stands for a report with a duration, without ending it. Stopping renewals during the warning was rejected: it would
expire every such report four days after the loss of a centre. A centre that does not run renews nothing (O42).

## Credentials

| Option | Verdict |
|---|---|
| One authority | Rejected: etcd accepts any certificate of its authority, so a host of one centre could write the other's store |
| Each command changes both registries | Rejected: a revocation would wait for a person if the other centre is down |
| Two authorities; each node also holds the partner's signed registry, and merges them | Chosen |

A credential is valid if one registry lists it and neither has withdrawn it. Each new registry is signed from the merged one, so nothing is lost by unpairing. Two clusters that were created apart
would void each other's first credentials, so `centre pair` refuses them. The partner's addresses are in the registry too, so pairing needs no restart.

## Models

Copying the model's bytes would not do, because keys and the shard map are each cluster's own. The follower runs what `model apply` runs, in a child process of an API node.
Ordering by activation time fails: south activates its copy of M1 after north has activated M2, and north then goes back to M1. A shard move would do the same. So only `model apply` creates a stamp,
and a copy keeps it (`rollout/stamps.py`). If the metadata store loses the stamp, the activation time is the fallback.

## Alarms

A log of commands would need tombstones, and a rule for a command whose alarm the other centre has not raised yet. Instead each alarm has `handled_at`, and the state of handled alarms is applied
again after every pull. Requiring that the alarm began before the command looked safe, but a centre that starts or returns raises every standing alarm anew. Overlap in time is the rule instead.

## Clients

Disjoint version numbers for the two centres would protect even `curl`, but "never lower" could not hold on the way back, and the first version is 1 in many readers. So clients refuse a bare number after a change of centres.
They do not return by themselves, because each change costs operators their version numbers.

## Results

`python -m experiments.two_centres.faults DIRECTORY`: 200 s with 60,000 readings/s and TLS. It has three partitions of 20, 2 and 5 s across a 20 ms link, and then three losses. Four crews report and withdraw at random centres throughout.

| | First run | Second run |
|---|---|---|
| The centre in use is paused: `OperatorClient`, console | 3.4 s, 3.6 s | 3.6 s, 3.8 s |
| It is killed | 3.5 s, 1.6 s | 3.5 s, 1.7 s |
| Its sequencer is paused | 4.9 s, 5.3 s | 5.1 s, 5.3 s |
| Acknowledged readings that either centre lacks afterwards, of 12,200,955 | 0 | 0 |
| Withdrawn reports applied with the warning; without it | 80; 0 | 73; 0 |
| Versions with the warning before the first fault | 0 of 197 | 0 of 198 |
| An override that is copied: median, maximum | 0.19 s, 2.6 s | 0.20 s, 2.7 s |
| One that is not | 3.2 s, 3.9 s | 3.1 s, 3.6 s |

The check allows a version the 0.2 s by which a frame can trail its shard, as in one cluster. The console ran without WebGL, and the losses ran without the 20 ms link. The simulated gateways
have no spool, so `tests/centres/test_gateway_pair.py` and `test_clusters.py` cover that.

Without traffic, on 10,000 buses, an API node took 0.053 cores while paired and 0.021 after `centre unpair`; each log node took 0.004 more. There, `model apply` took 8.8 s, and its copy 13.6 s more.

## Independent test

Two clusters with TLS on a small grid, with gateways, a proxy as the link, and offsets on the nodes' clocks.

| Trial | Result |
|---|---|
| During a partition both centres write overrides and apply a model; one removes a sensor that the other suppresses | Both warned, then had the later model and the same overrides. The suppression did not return with the sensor. |
| During a partition one centre withdraws overrides, and moves their gateway to another shard | **A withdrawn report and a suppression returned, without a warning.** A move copied only the overrides in force, and the partner offered the replaced ones again. In a pair it now copies withdrawals too. |
| A gateway moves after a report's first renewal (found by reading; also in one cluster) | **The report ended.** The record under the old key lost its first time, and so outranked its own copy. It keeps that time now. |
| North withdraws a report without a duration during a partition; both centres restart with clocks 6.2, then 9.2 days later | With tombstones: south listed the report with the warning, and neither centre listed it once the link returned. |
| South's clock is 120 s fast | **`centre status` succeeded at both, and south applied a report without the warning after north had withdrawn it.** A pull now grants no lease while the clocks differ by over 5 s. The order of such writes stays wrong (O43). |

The console, alarms, credentials and the loss of a centre were not tried again. The feature's commits changed existing tests only to follow renamed classes and new signatures.

## Not built

- Copying readings, for a centre that was restored or was away beyond the spool's limit.
- Gateways that learn of the partner from a Welcome. Today each needs a new profile and a restart.
- The warning in stored versions, which needs the sequencer to hold the lease.
- A run at full size, or on separate machines.
