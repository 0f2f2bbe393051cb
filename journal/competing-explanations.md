# One search among competing explanations

## Problem

The estimator of 0.2.0 had about 45 rules. Each removed evidence, and later rules saw only what was left, so one early mistake
sustained itself: a tripped line with stuck statuses stayed `closed, observed` while its correct zero readings were rejected one by
one. Of 114 random instances of field faults, 46 had a non-exempt false value for over 1 s.

A dense prototype on one area of 118 buses had scored all faults on one scale, and cut the instances with a false value from 1,187
to 187 of 1,500. It took 182 ms for a median disturbed version, and had no areas.

## Decisions

**A region, not a boundary prior.** The plan was to search inside an area, with the merge tree's Schur complement as a prior, and to
let areas arbitrate. On paper that fails in two ways. The prior contains the neighbour's faults. And when a sensor in each of two
areas explains one residual, the loser never learns that it is in doubt. Instead an area fetches the raw readings of the 60 nearest
other buses. Neighbours then see the same evidence and reach the same conclusion without arbitration; each applies its own part.
What only distant readings contradict gets a region of 400, and after that the merge tree's exact single-sensor test.

**A flow variable at every branch end.** Readings and power balances are then linear, and every hypothesis only reweights rows of one
fixed sparsity pattern. A gross error or a wrong topology cannot make the solve diverge, a de-energized part is a regular solution,
and a solve takes about 0.3 ms with the existing kernels. The whole grid's solve keeps its voltage variables, and gets estimated
parameters as constants plus the variance that they add.

**The union of freedoms, not an envelope.** The prototype widened each sigma over all plausible explanations. Here the whole grid's
solve drops or loosens whatever any of them doubts. It is unbiased under each of them, and the rank test and the covariances carry
the consequences across areas, with P11 intact.

**A lone step points at its sensor.** Two swapped Q sensors passed as two wrong reactances for 8 s, but a parameter causes no step.
A reading that steps where at most four have costs 15 to blame. That fixed the one such instance of 228, and broke none.

**Constant costs for discarded rows.** Frozen or obsolete readings agree with each other, so their marginal likelihood under
independent errors is far too low, and a few good neighbours get blamed instead. Such hypotheses pay for the redundancy that they
remove. Only noise and model-wide errors use the determinant of the gain matrix.

## Ablations

`python -m benchmarks.replay.instances --first-seed 200 --count 114`, on the development networks, before the known change was
introduced (see below). Each row changes one thing. The counts are instances; differences of two or three are within chance.

| Variant | False value over 1 s | Wrong breaker over 5 s | Wrong energization over 5 s | Wrong past state | Coverage | Good sensors rejected |
|---|---|---|---|---|---|---|
| The rules | 46 | 17 | 11 | 51 | 0.973 | 0.28% |
| The search | 6 | 2 | 0 | 15 | 0.981 | 0.12% |
| Margin 0.5: only the best explanation | 9 | 2 | 0 | 16 | 0.981 | 0.11% |
| No hypothesis of a change | 12 | 3 | 0 | 18 | 0.973 | 0.49% |
| No facts about gateways (zeros, repeats, missed steps) | 13 | 5 | 4 | 21 | 0.979 | 0.18% |
| Nothing granted to hidden taps, shunts and statuses | 8 | 4 | 0 | 16 | 0.980 | 0.12% |
| Costs of parameters, statuses and gateways doubled | 8 | 1 | 0 | 14 | 0.981 | 0.17% |

The rules were deleted together, because each depended on the verdicts of others; the first two rows are their ablation.

| Deleted | Replaced by |
|---|---|
| Largest-residual rejection, its tolerances, readmission and retries | Sensor and meter hypotheses |
| Quarantine by rejected share or reversal score; distrust of a gateway's reports | Gateway hypotheses |
| Idle branches, suspects, probation, ambiguity, contradictions | Position hypotheses, and one test of the freed branch |
| Discounting of stale readings; early expiry of contradicted gateways | Change hypotheses; the failure of a late gateway |
| A tolerance of 3% of the flow, growing with the misfit | Impedance and model hypotheses |
| A vote between live and dead voltage readings | The conclusion's verdicts; a live reading vetoes a de-energized bus |

## What failed

- **A cheap change explained everything.** At 1.15 for each unit of redundancy, a wide profile absorbed noise bursts and a missing
  load, and one instance's coverage fell to 0.23. It also turned the steps of a faulty gateway into a change that hid another fault.
- **A change as one hypothesis among others** was needed everywhere all the time under slow scans, and was challenged in every
  search. Readings that cannot have shown a confirmed step (a declared scan, a gateway that is behind) now lose weight in every
  explanation. That at first let a reversed gateway and a false opening pass as changes, and took the instances from 6 to 9.
  With reversals and exact zeros excluded as steps, and unconfirmed operations doubted, it gave 3.
- **Letting that known change depend on the explanation** penalized blaming a sensor: its step vanished with it, and the squares of
  hundreds of readings rose by more than any refund could estimate.
- **Greedy descent with groups first.** A failed gateway outgains any one of the sensors in it, so 1% gross errors rejected 5.8% of
  the good sensors. Single faults are now tried first, and distant ones are added together.
- **Comparing unconverged fits.** A tolerance that grew with the total squares let any second solve look like a gain, and rejected
  sensors that were 1.4 sigma from the truth. It now grows only with the excess.
- **Counting the priors as degrees of freedom** made every fit look consistent.
- **Currents outside the search** were rejected one by one where they were the only evidence of a tap. Used without P and Q
  readings to choose between their two solutions, they stuck on the wrong one and invented misfits.
- **Near misses.** Granting a load, tap or shunt that fell short of its cost by less than 8 also granted them on fault-free
  readings, and the results left the reference. It did not find the missing load that it was meant for.
- **Doubting a late status only after a change as large as the branch's flow** invented a flow on a line that had tripped between
  silent gateways.
- **No allowance for unreported small changes** started searches in six of 32 areas in every version of `small.toml`. Three times
  the present allowance stopped that, but hid faults of up to 12 sigma. The measured lag variance as the allowance was tried only
  while another cause kept those searches running, so it is untested.

## Faults without a residual

Four of the ten failing instances among the seeds 750 to 977 had two causes. A known change whose reports were about to arrive was
never scored again, so a sensor that stayed silent remained discounted until its next periodic report. But that silence is the
evidence that tells a capacitor step, or two swapped sensors, from a change. The discount now ends after 0.4 s. And a reactive
injection without a trusted reading had the sigma of its flows, although only that reading separates it from the shunt. Its sigma
now covers its change from a baseline, up to the shunt's size.

| Instances of 228: seeds 750 to 977 / 400 to 627 | False value over 1 s | Any exempt false value | Coverage |
|---|---|---|---|
| Before | 10 / 10 | 22 / 22 | 0.982 / 0.981 |
| Both changes | 6 / 9 | 19 / 18 | 0.982 / 0.981 |
| Also unchecked shunts and zero injections near a disturbance (not adopted) | 4 / 8 | 18 / 16 | 0.981 / 0.980 |

The changes were derived from the first range, so the second shows the gain to expect. A wide sigma does not correct the value, and
an error that is no longer false is no longer exempt: on 120 instances rich in capacitor steps the median error ratio rose from 1.38 to 1.50.

- **The shunt's whole uncertainty in every live version** needs no baseline, which a new worker lacks. It fixed the same instances, but
  made live and offline sigmas differ by a factor of 30 on fault-free readings.
- **Unchecked shunts and zero injections** ([the patch](../experiments/unchecked_balances.patch)) were granted a variance like unchecked taps.
  On `field_small.toml` that cut the false values from 3,980 to 2,500, but broke P11, probably by shunt corrections that no setting lists,
  and cost some instances 0.09 of their coverage. The missing load at bus index 465 stayed false, at 21 MW with a sigma of 3 MW. The
  active balance of that bus has no redundancy at all, so no search can find it; only a wider prior would cover it.

## What remains

On seeds 400 to 627, 9 of 228 instances have a false value for over 1 s (the longest 7.9 s), 4 a wrong past state, 2 a wrong breaker
for over 5 s, and 28 miss the coverage limit. Mean coverage is 0.981.

- A fault that leaves no residual is not searched for. If an unrelated contradiction lies within four branches, its false values are
  not exempt: a tap before an unmeasured bus, a missing load between coarse sensors, a stuck status on a line without charging,
  a capacitor step between unmeasured flows.
- At low redundancy, errors in all parameters can look like one wrong reactance.
- Under slow scans, a fault that looks like a change is believed until its neighbours have been scanned. [Fitted events](event-alignment.md) have since replaced most of that profile.

[Protection levels](protection-levels.md) and [one level of line errors for the whole grid](line-parameter-errors.md) have since addressed the first two.
