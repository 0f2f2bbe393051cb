# Faults that outlast the estimator's memory of them

**Problem.** `field_pegase.toml` had false values for up to 6.4 s and wrong positions for up to 10.9 s ([E29](pegase-wrong-answers.md)). Most had one cause in common:
the estimator had seen the fault, and forgot it too early. A sensor's step expired after 13 s, a discard ended with the next report, and a change counted as
confirmed before any search had read it. Searches wait 0.7 s at the median and 1.5 s at p90, so the next one came too late for the limit of 1 s.

**Method.** Each wrong answer was traced in `benchmarks.replay.scenario`, with `--interval-ms 220 --worker-count 4`. Seeds 2201, 7 and 11 were used in development;
12 and 13 first as a check, and then in development too. No timing is repeatable, so two replays of one seed differ in which faults become visible.

## Evidence that now lasts

| Change | Found at | Small test |
|---|---|---|
| The sigmas cover a sensor's latest step at any age, and anywhere if it exceeds 10 sigma and no other reading checks it | 2201: branches 6743, 13358; 11: bus 3170 | `test_lasting_faults.py` |
| That bound uses the readings' undiscounted weights, because a discount ends with the next report | 7: branch 10125 | None |
| A blamed sensor stays discarded until the next search. The shorter discard of an obsolete one is deleted. | 7: branch 13613; 13: branch 12249 | None |
| A change is unconfirmed while a search is pending | Instance 460593 (E1, S35) | `test_lasting_faults.py` |
| Reversed or swapped readings do not confirm each other against a discarded one, if their errors could cause its residual. Without that condition, instance 461165 kept three correct sensors rejected. | 7: branch 726 | `test_lasting_faults.py` |

## Positions

| Change | Found at | Small test |
|---|---|---|
| Near a suspected fault, a status is unused if the branch's meters bring the other position within the margin. Unlike the withdrawn patch, this adds no rival to the search. | 2201: cb-14249 | `test_marginal_openings.py` |
| Advanced readings confirm no doubted branch, because their prediction took it as closed | 7: branch 11439, 10.9 s | None |
| A Q reading refutes an opening as a P reading does | 13: branch 6763 | None |
| An opening that two gateways report needs no confirming step | Q102 | `test_switching_sequences.py` |
| A hidden opening is retested if it was concluded between the two status scans of a reported one | X58 | `test_hidden_openings.py` |
| A metered load that stops at a live bus explains an ended flow, without the rest of the loop | X32 | `test_ended_flows.py` |

## Searches and disputes

| Change | Found at |
|---|---|
| A step among deadbands requests a search, as one among slow scans did | Instance 720057 (E2) |
| An area extends its region when a neighbour's larger region blames one of its branches | `capacitor_bypass` 420005 (E7) |
| During a change, a gateway is not listed while a rival within a cost of 4 spares it | H9 |
| A scan's small step dates from the scan before it, so that a drift from before a freeze does not clear the gateway | 2201: branch 14919 |

## Coverage

The changes above withhold more. These return some of it. Gains are in percentage points.

| Change | `field_pegase` | Generated instances |
|---|---|---|
| A held sigma is at most 15 MW plus 5% of the value | 0.85 | 0.33 |
| Except where the value's own reading is over 5 s old. Without that, branch 14444 of one replay was false for 1.7 s. | about -0.3 | -0.14 |
| A zero injection that a solve leaves unbalanced gets a local round | | 0.12 |
| A sensor that steps alone disputes no gateway, and the raw drift of advanced readings ends a dispute | Not measured alone | |

Disputes still cost 1.0 and 0.4 points. **Not adopted:** ending one by a chi-square test of all the gateway's readings, which was only 3% sooner than the rule of two readings.

## Results

These are single replays. A wrong answer is one value or breaker end beyond its time limit. The coverage is the mean of the versions within 1 s of five times.
"After" is the final code for seeds 2201 and 15, and an earlier stage for the others.

| `field_pegase`, seed | Used in development | Wrong answers before | After | Coverage before, % | After |
|---|---|---|---|---|---|
| 2201 | Yes | 8 | 2, the ends of cb-14006; the longest false value lasts 0.7 s | 94.2 | 94.6 |
| 7 | Yes | 8 | 1, for 1.2 s | 92.3 | 93.4 |
| 14 | No | | 0 | | 93.1 |
| 15 | No | | 14, all of one trip, for up to 4.1 s | | 92.8 |

One run of seed 2201 on a cluster, before the dating of scans, had a coverage of 93.7% for 93.4%, and 12 violations for 18. Those that its report lists are cb-14006, for 5.9 s.

The 2,000 held-out instances from seed 460000 have a mean coverage of 97.4% for 97.1%. Of the eight that were wrong, 460593 and 461062 hold; 460222, 460362, 461086, 461214 and 461578
are undecidable by their twins, and 460680 remains. Several of the first 304 were used in development.

`field_storm` with seed 2201, at 2 million readings per second, has a coverage of 97.7%, one wrong position, and one false value for 2.2 s, while searches wait 2 to 3 s.
80 new instances with a frozen gateway, from seed 721000, have the same three failures before and after, and a coverage of 96.1%.

**What remains.**

- **Trips that move no reading.** cb-14006 (5.5 s) is behind a frozen gateway, and so is a branch of 0.8 MW in `field_storm` (7.4 s). Seed 12 has an unmetered one of 0.5 MW with both statuses stuck (12.9 s).
  In seed 15, 31 MW move to a parallel path whose meters are all at the frozen gateway. The checker counts its flows from 8 s after it.
  It counts these trips because other faults are near, and a twin may have no other fault.
- **Instance 460680.** The checker exempts its wrong position, but not the voltage that is inferred through it. An unrelated load that the model lacks rules out a twin, [unless that has it too](undecidable-cases.md).
- **Instance 720053.** Its breaker is wrong for 6.3 s. Its best twin misses one reading by 3.01 sigma, just beyond the limit of 3.
- **Slow flushes on a meshed grid.** In instance 460330, whose telemetry is correct, dozens of breakers are unknown for seconds, and the coverage is 66%, as before these changes. [The cause](#independent-test) is a rule for late statuses.
- **Late searches.** A search takes 63 solves on average, and no kind of hypothesis dominates them.

## Independent test

**The checker had gained an exemption.** For [a restored bus](benchmark-violations.md), it accepted any inferred value that the whole true state before an undelivered operation
determined. So one undelivered status anywhere also reverted every later, delivered operation; the published number was not compared; and live voltage readings did not count.
`test_invented_values.py` plants these three errors, and all had passed. Now only an exact 0 is accepted, at an end or in an island that fresh, correct open statuses
cut off and in which no delivered voltage is live. That is the definition of `inferred`. Any other value is judged on the true topology, as in release 0.4.0.

**A failover forgot an unchecked step.** A critical sensor that doubles from 40 to 80 MW gets a sigma of 10 MW. After a move of its area, 0.1 to 15 s later, the sigma was 0.4 MW,
and the value false for good. A checkpoint now lists each reading whose latest step exceeds 10 sigma and would leave no outlier as an error, and the adopting worker searches.
In a replay of the storm, an area has 0.008 such records on average, and at most 3. 30 failovers after steps of sensors on the ring had no false value for over 1 s, even before.

**Buses without sensors (E31, [fixed later](border-paths.md)).** Of 72 operations before one to three such buses, in 1 to 10 areas, 8 left a wrong energization for over 2.5 s, and at most 3.5 s. Each has a silent gateway
and a border between two such buses, which then support each other. Refusing that support would withhold every idle bus without a sensor beyond a border. An exact answer needs
the paths' ages in the exchange of islands.

**Instance 460330.** `_select_reports` voids a status if its gateway is late and a change has made a reading of its bus obsolete. "Late" there means over 20 ms behind the as-of time,
which holds for about 95% of the punctual gateways that flush every 2 s. A step of 300 MW makes readings obsolete all over this meshed grid, and obsolete flows confirm no position.
Without the rule, a mean of 15 of 420 breakers are unknown instead of 77, and the coverage meets its limit. The rule stays, because a trip since the last flush could be
that change. It has since been [limited to unexplained steps](needless-withholding.md#changes).

60 held-out instances from seed 935000 had no wrong answer, and a coverage of 97.9%.
