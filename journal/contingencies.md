# N-1

One what-if for each of the 53,904 outages of the 38,000-bus grid would take hours, and its first step alone about an hour. The goal was 120 s on 8 cores (18 ms each),
three times the speed of lightsim2grid, and the findings of a full Newton solution. Times are CPU times on a machine with a load of 30 to 45 on 32 cores.

## Options

| Design | ms for each outage | Verdict |
|---|---|---|
| Linear screening, and AC for what it flags (prototype, 25,000 buses) | 0.35 | It missed 20 of 89 overloads. Not even used for the order: the largest flows first is enough. |
| The what-if's first step | 20 at 10,000 buses, 68 at 38,000 | The fallback |
| 16 outages at once on SuperLU's factor, with four extra solutions each for the correction (prototype) | 12.5 at 25,000 | No reactive limits, generators or splits |
| One outage at a time in its region of the elimination tree | Not built; 2.5 at 38,000 by count | Heuristics decide the region, and small grids gain nothing |
| **Eight outages in the lanes of one vector, with mid-compensation** | 2.7 at 38,000 | Chosen |

A pass over the grid is bound by reading the matrices, so eight right-hand sides cost little more than one. Numba does not reliably vectorize an inner loop of
eight, so `lanes.py` adds a vector type. By count, an iteration of a batch moves about 45 MB, and a batch takes 3.8 iterations and one check: 12 ms at 19 GB/s, against 21 measured.

**Mid-compensation** applies the low-rank correction between the forward and the backward pass. A unit vector touches only its path in the elimination tree (354 nodes at most), so the
correction costs no solution of its own. One mechanism covers every change:

| Change | Slots |
|---|---|
| A branch is lost | The angles and magnitudes of its ends |
| It splits the grid | The same, but the dead end keeps its derivatives, so the dead part follows without feedback and the matrix stays regular |
| A generator reaches or leaves a reactive limit | Its magnitude. Freeing it subtracts the stiffness that held it, so that is 1e11 instead of the what-if's 1e14, which would leave no digits. |
| The slack | The reference's angle, with the shares as its column |

Closed couplers become reactances of 1e-6 pu, so their flows and outages need no code. Switches without a rating stay merged: on 77,000 nodes that took an outage from 5.1 to 0.95 ms. The setpoints take their voltage drops, which keeps the published split of Q between coupled units.
The rules for dispatch and reactive limits are kernels that both solvers call (`generator_rules.py`).

All lanes iterate until the last has converged: 7.6 iterations for a mean of 5.1 on ACTIVSg2000, and 3.8 for 3.1 at 38,000 buses. Refilling lanes would gain that ratio at most.

## Speed

`python -m benchmarks.measure_contingencies time CASE`, three alternating runs on one core. lightsim2grid 1.3.2 (`NRSing_KLU`) solves a sample of 500 branches without reactive limits, and skips those that split the grid.
Ours are all outages, with the base case and the rows.

| ms for each outage | lightsim2grid | gridtwin | Ratio, worst run | Without reactive limits | By the fallback |
|---|---|---|---|---|---|
| ACTIVSg2000 | 6.0 to 6.1 | 0.36 to 0.41 | 15.0 | 0.30 to 0.34 | 9 of 3,638 |
| case9241pegase | 14.5 to 14.8 | 1.6 | 9.2 | 1.3 | 89 of 17,494 |
| ACTIVSg10k | 17.2 to 17.9 | 2.6 | 6.7 | 1.1 | 71 of 14,643 |
| 38,000 synthetic buses, every eighth batch | | 2.7 | | | 6 of 6,744 |

## Accuracy

`python -m benchmarks.measure_contingencies verify CASE FILE` compares every outage with lightsim2grid's full Newton method, inside a loop for exact reactive limits that shares no code with ours.

| | Outages | Overloads found | Voltage violations found | Largest difference of a loading, points | Of a voltage, pu |
|---|---|---|---|---|---|
| ACTIVSg2000 | 3,638 | 4 of 4 | 3 of 3 | 0.24 | 0.0004 |
| case9241pegase | 17,494 | 753 of 753 | 5,262 of 5,262 | 0.06 | 0.0002 |
| ACTIVSg10k | 14,643 | 10 of 10 | 305 of 305 | 0.20 | 0.0003 |

Three of pegase's, at 0.89999 pu, are found only with [the margin](#voltages-at-a-limit). The violations of pegase's base case are not counted. Both programs find no solution for 19 outages of pegase and 6 of ACTIVSg10k.
For 6 more of ACTIVSg10k only the reference finds none; ours meet the true mismatch within the limits, and four of them are violations.

What the comparison found, which the comparison of our two solvers had not:

- The model's base case was given NaN + 0j as its published flows, so every reactive flow became an offset. Both solvers agreed on voltages that were up to 0.3 pu wrong.
- Without reactive limits in the base case, 1,218 of ACTIVSg10k's units are outside them, and 18 branches are overloaded. With them, none is.
- Three outages that cut off a few MW with a small unit had "no solution", which hid the rest of the grid. Such a part is now lost.
- Three had "no solution" because a unit was at the wrong limit, and had to be released first. The first step of a what-if now tries that too.

The finer tolerances for reactive limits cost time on ACTIVSg10k, where 1,350 units are at a limit and many switch: 905 outages exceeded 128 slots, and the mean was 3.3 ms. Not releasing a unit without a range,
320 slots and vectorized products of paths brought it to the figure above.

On small grids the loadings differ more, by up to 1.3 points on case39 and 1.0 on ACTIVSg500. The probable cause is the change in losses: the reference shares it within the units' limits, and ours among those that regulate.

## Voltages at a limit

The reference has three voltages of pegase 7e-6 to 1.2e-5 pu below their limit, where ours were on the other side. No two programs agree that closely: they stop at
other mismatches, and treat the last Mvar of a reactive limit and the change in losses differently. So "every violation" needs a margin, as the loadings have with 101%.

| Option | Result |
|---|---|
| Exempt marginal cases from the comparison | The product would still read `secure` on the wrong side of its own error |
| Solve marginal outages again to a finer tolerance | It removes the mismatch, but not the differences of the rules, which reach 4e-4 pu |
| List every voltage within 5e-4 pu of its limit | A unit whose setpoint is its limit would make every outage a violation |
| The same, if the outage has moved it by over 5e-4 pu (chosen) | It finds the three. A base voltage within 1e-3 pu of its limit has less of a margin. |

| Voltage violations | Without the margin | With it | Outages with another `finding`; another `outcome` |
|---|---|---|---|
| ACTIVSg2000 | 3 | 4 | 1; 1 |
| case9241pegase | 5,401 | 5,520 | 34; 0 |
| ACTIVSg10k | 321 | 326 | 0; 0 |

The reference was run again only for the 96 outages whose lists changed; the margin removes no row. Alarms have their own deadband, and do not change.

## Decisions about the answer

- An outage that keeps a violation of the base case is not `secure`, although that makes every row of pegase a `violation`. A row with "secure" and 150% contradicts itself. `finding` tells what the outage adds.
- Lost load is a violation, but raises no alarm: a fifth of the outages cut off a radial load.
- An alarm belongs to the element at risk, not to the outage, since hundreds of outages can overload one branch that is at 99%.
- The Python client of 0.4.0 refuses a whole alarm list with an unknown kind. Reusing `overload` would have shown a simulation as a fact. So the API omits the new kind for that client's `User-Agent`, and none is raised while an API node has another release.

## On the cluster

Shares are deterministic, so nobody assigns them. Each node takes those of its rank, then the others' from the end, and pulls its peers' results twice a second. Claims in etcd
would have cost a commit for each share, and a lease's timeout after a failure; the price here is at most one share solved twice by each node. Results are not stored, because a small grid would write one every 5 s, and they can be recomputed.

The solver is a child process. A thread at idle priority would hold the GIL while it waits for a core, and stall the what-ifs.

| A run of 19,857 outages on 14,000 buses, on four cores that the cluster and other work shared | s |
|---|---|
| 1 node | 21.9 |
| 2 nodes | 14.7 |
| 3 nodes | 9.0, 13.2 |
| 3 nodes, one killed after 2 s | 15.1 |

From files, the 53,904 outages of the 38,000-bus grid took 151 CPU seconds, and 54 s with four processes on such cores. On an idle machine (`e70ebad`) they took 26.0 and 25.5 s on 8 virtual cores, and 33.3 s on 4,
with 188, 181 and 124 CPU seconds. The first eight are probably four cores with two threads each.

| The storm (`e70ebad`), alternating | With N-1: host wait, s; p50 / p99, ms; what-if p95, s | Without |
|---|---|---|
| Seed 9401 | 15; 294 / 1,471; 8.0 | 9; 261 / 741; 6.0 |
| 9402 | 300; 1,742 / 4,308; 14 | 2; 269 / 1,691; 4.5 |
| 9403 | 39; 258 / 691; 4.0 | 268; 1,795 / 2,754; 17 |

These cannot show an effect of 10% on p99: disk stalls and the host move it twofold between runs without N-1.

At first the child kept two prepared runs, so that a requested one could alternate with the continuous one. On the node-breaker grid of 368,000 buses it then held 1.8 GiB. It now keeps one, in 1.0 GiB (0.7 [on merged buses](substation-cost.md#studies-on-merged-buses)), and a requested run interrupts the other.

The effect of the default budget on the storm's freshness and on what-ifs has not been measured in alternating runs.

## Independent test

On a cluster of 1,500 buses with two what-if nodes, runs finished with either node paused, repeated identically after both were killed, and finished across a model change. Bad requests got clear errors, and the
client of release 0.4.0 read the alarm list. On 12,000 buses, cascades of 97 to 110 steps had no range and said so, and `all_variants` gave one. These were wrong:

| Case | Result | Now |
|---|---|---|
| An island without a known voltage; 15 of 16 gateways offline | `secure` on the model's schedule; no warning, and 100 alarms confirmed | Buses without a known voltage are unchecked |
| A blackout | "All 0 outages were secure" | `cannot_answer` |
| A published violation that the base case lacks | `secure` | `insecure` |
| Switching or a model change after the run | No warning for 15 minutes; alarms kept the old model's branch IDs until the next run | The what-if's warnings; stale after a model change, and alarms take the new IDs |
| One node's child is killed repeatedly | A run lacked 256 outages beside a healthy node | A peer's progress resets the failure count |
| A node fails to prepare a run that a peer continues | It held more shares than its summary had, and raised `ZeroDivisionError` | A result replaces a failure |
| An outage loses its solution, or exceeds 20 violations | Its alarms ended | They are unknown |
| 100 low alarms are active | An outage without a solution raised none | The limit is per priority |
| An unknown tap or unit status beside an outage | Not flagged | Flagged |

Only the outage that first raised an alarm keeps it unknown. Any truncated row could hide any element, but that rule would end no alarm on a large grid.
