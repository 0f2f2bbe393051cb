# Priors do not decide a dispute between two gateways

**Problem.** A gateway freezes but keeps its noise, and a branch behind it trips. Its neighbours' readings change, and its own do not. A search sees one snapshot, in which
one wrong meter, status, load or impedance, or a failure of the neighbour, is cheaper than discarding a large gateway. The breaker then stays `closed`. That was 9 of the
32 instances with a wrong answer among the 2,000 from seed 460000, and none of them has a fault-free twin. Release 0.4.0 had 290 lines of rules for it
([E2](bugs/E2-frozen-gateway-with-noise.md)), each added for one seed.

Tracing the nine showed four causes:

| Cause | Seeds, without the leading 46 |
|---|---|
| The fault counted as static, because some other fault nearby had begun within 2.35 s of the start | 0679, 1136, 1630 |
| The misfit was under 8.7 sigma, and no reading had stepped | 0414, 1839 |
| The gateway was found, and cleared when a later change hid the misfit | 1364 |
| The doubt was at another gateway's status, or did not reach the far status | 0490, 1022, 1589 |

**Design** (`explanations/disputes.py`). Two questions replace the rules, and no prior enters either. Has the gateway shown a change since the cause of the faults?
Do the other gateways still need those faults without its readings? If both answers are no, the conclusion grants its failure beside the faults.
The second question compares two solves that both discard the gateway, so that the noise of its many readings cancels.

## What was tried

Coverage is the mean over instances, on the first seeds from 460000 that each run had finished.

| Variant | Of the nine, still wrong | Coverage lost, points |
|---|---|---|
| Every unresponsive gateway within two branches whose failure fits by a chi-square test; the old test for static faults | 5 | Not measured |
| The latest step nearby as the cause; candidates from the residuals, at any distance | 0, with a wider doubt beside dead buses | 2.6 (95 instances) |
| Steps from before the fault's own onset only; "no longer needed" for "fits"; half of the gateway's readings must be newer | 2 | 0.9 (190) |
| Instead of that half, a solve without its older readings; one large step clears a gateway | 1 | 0.4 (142) |
| Small misfits wait 2.35 s, and only large ones outlive their fault | 0 | 0.6 (609) |
| **No dispute before 0.75 s; none for a doubt whose flow the gateway measures, or that only an inferred flow raises** | **0** | See below |

- **"Fits" is too weak.** With 30 degrees of freedom in the discarded rows, the test tolerated a rival that explained nothing of a 6-sigma misfit, and one instance disputed six gateways.
- **Any later step made a static fault suspect:** a wrong reactance disputed two gateways after a load step that did not concern them (460001).
- **A dispute at once above 12 sigma** blamed the neighbours of a burst of noise before the burst was recognized (`test_bursts.py`). It would mend 200114, where a restoration hides the misfit
  1.6 s after it appears. Now a significant dispute outlives its fault as soon as the best explanation blames the gateway itself, which mends that seed.
- **Ignoring the faults of the first 1.5 s after a start** seemed to gain nothing, and was removed. The suite then showed two static faults that a load step at the start had made suspect, so it is back.
- **Timing each fault by itself** missed seed 6 of `synthetic120` by 0.4 s, because equivalent faults alternate. A significant one now counts from the first plausible fault nearby.
- **Releasing the other gateways once the best explanation blames a disputed one** did not mend the coverage of seed 5 of `synthetic120`, and lengthened a false value of 461364 to 1.0 s.
- **Widening the gateway's injections instead of discarding them** was not built. The cost is in sparsely metered `case89pegase`, where one gateway less leaves 20 to 35% of the values
  undetermined, and a sigma of a quarter of its loads would not count as covered either.

It is not much shorter than the rules that it replaces: 239 lines for 290. The doubted statuses still need their own conditions, because they leave no misfit to test.

## Results

Both columns have the [final checks](final-checks.md) and [exact zeros](exact-zeros.md); the second also has the changes for wrong models below.

| | Before | After |
|---|---|---|
| 2,000 instances from seed 460000: with a wrong answer | 19 | 8, of which 6 are undecidable; none is new |
| False values, over all versions | 3,266 | 1,227 |
| Coverage of all values; of the average instance, % | 97.90; 97.35 | 97.71; 97.11 |
| Instances with a coverage under 95% | 302 | 344 |
| CPU-seconds, on a busy machine | 7,749 | 7,544 |
| 60 unused instances with only this fault, from seed 720000: with a wrong answer | 6 | 5, of which 2 are undecidable |
| Their false values; their coverage, % | 371; 97.9 | 124; 97.5 |

**It generalizes less well than the nine seeds suggest.** On the unused seeds it mends one instance, although two thirds of the false values go. The twins of 720037, 720053 and 720057 misfit by 7.3, 3.01
and 5.0 sigma; they were not traced. 720037 has passed since. Those 60 ran before the last change, which starts no dispute from a late gateway: that had cost so much redundancy that 460570 had a false value for 1.1 s.
A replay of 8 s of `storm.toml` (seed 7302, 2 million readings a second) had no false value, and 0.24% of its values were unknown.

**Failover.** A checkpoint lists each dispute's times under the key of one of the gateway's sensors. The new worker discards the gateway's readings until its first search. It has not seen the
cause, so any fault nearby that only this gateway witnesses renews the dispute; without that, the dispute expired while the gateway was still frozen.

## Changed tests

- Seed 5 of `test_the_first_instance_of_each_fault_passes` is now an expected failure of coverage: 0.912 for 0.970. Two gateways contradict each other and neither has stepped, so both are withheld.
  `test_unreported_trips.py` asserts that it has no wrong answer.
- The expected failure of seed 201254 demanded the impossible, since its twin fits within 1.1 sigma. `test_twins.py` asserts that instead.
- The field of the console's and the operations' tests sent exact zeros from a dead bus, which [prove no outage](exact-zeros.md). Its meters now have an offset, and the assertions are unchanged.

## Wrong models

- **460877** (all lines 3 to 10% off) was a defect of the sensitivities. They took a branch's drop to first order, so a wrong reactance changed the magnitude only through Q.
  With 533 MW across 0.06 per unit, it does so through P. The derivative is now exact in the angle.
- **460418.** A load that the model lacks was forgotten when a burst of noise widened the readings that showed it. It now outlasts that, as it does a failed gateway.
- **E7.** Wrong connections that fit, but cost more than the margin, now widen the sigmas until they cover that rival. A meter that is off by another branch's flow has such a rival too.
  This mends `wrong_connection` 305 and `busbar_split` 209, with a coverage of 1.000 and 0.986. Adding the error to the balances nearby, as for a missing line, gave only half the sigma that 305 needs,
  because the misplaced line's own equation absorbs the rest.
- **`wrong_connection` 114 and 312** fit as an open branch. An opening that no status, meter or step has shown now costs as much as wrong connections when the two are compared, so that rival is granted.
  Both have no false value, at a coverage of 0.91 and 0.90. Only widening the sigmas by that rival did not mend them.

## Twins

`python -m benchmarks.replay.twins` decides whether an instance is undecidable. It fits the model's grid, with the reported positions and settings, to the noise-free readings of every true state
up to the last wrong answer. Each reading must fit within 3 sigma, without any allowance for a deadband, and each wrong answer must be right in that history. The checker is unchanged.

- Seed 17 (E4) first seemed to have no twin: its gateway restarts before the blackout, and misfits by 491 sigma then. But it is offline at that time, so nobody receives those readings.
  Without them the twin fits within 0.07 sigma. The twin of seed 21 (E8) fits within 2.2 sigma. Tests assert both, instead of two expected failures.
- A value that is inferred although the true topology leaves it undetermined must be right in the twin too, and determined by its readings. Seed 460680 has no twin by that definition, because an unrelated load that the model
  lacks misfits by 38 sigma. Its value is within 2 sigma of the truth.
- Where the readings leave a choice, plain least squares missed the twin. In 461062 it finds one that fits to 0.0 sigma but has another voltage. With the published value as a further target, the readings fit within 1.9 sigma.
