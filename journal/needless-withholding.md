# Values that were withheld without need

**Problem.** The 2,000 instances from seed 460000 had a mean coverage of 97.4%, for a target of 97.5%, and `field_pegase` had 93.7% on a cluster, for 95%.

**Method.** Each value that a sample lacked was classified by its reason or its largest variance, and by whether a distrusted gateway was within one branch. Each start of a dispute was logged with its
faults, and compared with the simulator's. The first 270 instances and seed 2201 of `field_pegase` were used in development.

| Points lost before | 261 instances | `field_pegase` |
|---|---|---|
| A sigma that is too wide | 0.93 | 1.71 |
| Unobservable; undecided position | 0.84; 0.45 | 0.99; 1.06 |
| Not converged | 0.12 | 0.64 |
| Other reasons | 0.30 | 0.64 |

## Changes

| Change | Cause | Effect |
|---|---|---|
| A slow gateway's status is void only within four branches of a step that no event explains, or in a part that was switched | The rule voided it beside any obsolete reading, and every gateway that flushes every 2 s is "late". But the alignment has already tested each line's opening against the steps that it explains. | Instance 460330: 66 to 93%. Four of 46 instances with a low coverage gain 3 to 8 points, and two lose 2 and 4. |
| A gateway at which three powers have stepped to their negatives is tried as reversed, at the cost of an evident failure. Only its readings since then are negated. | Its readings agree with each other, so the residuals blamed a neighbour or a load, and that disputed further gateways. Under slow scans no snapshot fitted a wholly reversed gateway. | 460048: 82 to 98%. 460114: 87 to 99.6%. |
| A reversed, misscaled or swapped reading's step is no change that other gateways have missed | It made the neighbours' failures cheap | Not measured alone |
| A sensor that is off by its own latest step does not dispute its own gateway | A freeze cannot cause a step. After 13 s the step was forgotten, so a lasting misscaled meter began to look like a symptom. | With the next row, 66 disputes begin in 27 s of `field_pegase` instead of 100. Their cost falls from 0.75 to 0.45 points, but the coverage of that replay rose by only 0.02. |
| A gateway that reads a dead voltage is no witness against that outage, unless a closing is newer | A neighbouring area saw its doubted statuses seconds later, after an unrelated step. Without the last condition, old zeros delayed a restoration. | 460172: 82 to 87% |

The first two together raise those 46 instances from 91.8 to 93.0%, and a replay of `field_pegase` from 95.0 to 95.4%.

**Not adopted.** The significance of a failed gateway includes the noise of all its readings, so 8 sigma means little. Subtracting that changed none of the disputes that were traced, and was removed.

## Results

| Single runs | Before | After |
|---|---|---|
| Mean coverage of 261 instances, used in development, % | 97.36 | 97.76 |
| Of the first 1,203, which include those | Not measured | 97.45 |
| All 2,000: coverage of all values, %; instances under 95% | 98.0; 308 | 98.1; 289 |
| `field_pegase` 2201 on a cluster: coverage, %; violations | 93.7; 12 | 94.8; 0 |
| Its longest wrong position, s | 5.9 | 2.8 |
| A replay of the unused seed 16: coverage, %; lasting false values | Not measured | 92.9; 6 |

The 2,000 have as many wrong answers of each kind as before; their mean was not computed. **Neither coverage target is shown to hold,** and the gain is probably smaller outside the instances of development.
The runs after include other changes of the same release. `field_storm` did not run.

## What remains

- **Most disputes are still false.** Of the 45 gateways that cost `field_pegase` most, 4 had failed. One search that blames a gateway by over 8 sigma starts a dispute of 13 s, and under slow scans a step often
  looks like that for a moment. Instance 200114 [needs that rule](gateway-disputes.md#what-was-tried).
- **Protection levels** and the sigmas that the final check holds cost 0.7 and 0.4 points there, mostly for seconds after an island or a blackout.
- **Lasting conflicts on `case89pegase` with few sensors** (460031, 460068). The whole grid's solve has a residual of 30 to 600 sigma that no region's has, once with a leverage of 15, which no exact variance permits.
  The buses around it stay unknown. Not traced further.

## A lasting false value in seed 16

A Q meter with a deadband doubles at 5.0 s, and only slow scans check it. Its step of 31 Mvar gives the flow a sigma of 8 Mvar. By 7.65 s the step is gone from the evidence, although the reading is unchanged.
Only the filter for bursts removes steps, and it then keeps the stepped value as the fact, so no later reading shows the step again. The sigma falls to 1.3 Mvar, and the value is false for 11 s.

**It is no regression.** An independent, model-run trace shows the revocation at 6.91 s, with the variance of a burst of 12 times the noise, and the same in the estimator at e70ebad4.
There, other doubts happen to widen the sigma for longer, and the same value is false from 11.4 s until that replay ends at 12.4 s. A case on ten buses in `tests/known_bugs/test_field_faults.py` fails alike in both: an error of 20 Mvar keeps a sigma of 5.1 Mvar
without a burst, and has 0.9 after one.

[It has since been fixed](bugs/E29-step-revoked-as-noise.md). The plan was this: a likely fix keeps the revoked step's size for the protection levels, until a clean reading has returned to the earlier value.
It needs that earlier value in the facts, because a return from a burst's variance is no step, and every burst would otherwise widen sigmas for good.

## Late gateways (E28)

A tenth of the storm was replayed at 0.5 million readings per second, with versions 0.7 s apart and eight interleaved groups of gateways. The figures are for the first 5 s, before its outages.

| Lateness, s | Unknown values, % | Mostly |
|---|---|---|
| All 3, and a third of the flushes skipped | 0 to 0.9 | |
| The same, with a lag of up to 3.5 s instead of 1.5 | 0.2 to 0.8 | |
| 3.3 for a quarter, and 0 for the rest | 1.5 to 7 | `no_evidence` |
| 3.3 for half, and 0 to 2.5 for the rest | 3 to 9 | `no_evidence` |

So lateness alone empties little, and unequal lateness much: a late gateway is withheld once a punctual neighbour shows a step that it may have missed. No search or explanation causes that loss.
Only waiting avoids it. But with a lag of 3.5 s and the 1 to 2 s that versions take on such a host, every position and energization is over 5 s old on display, and would have to be withheld instead of a tenth of them.
The lag stays limited while gateways are unequally late. With versions 0.1 to 0.2 s apart, equal lateness empties them too, and [the lag follows it](very-late-gateways.md).
