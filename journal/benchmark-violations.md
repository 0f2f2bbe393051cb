# The remaining violations of the benchmark scenarios

Three runs had wrong answers without a known cause. Each was traced in virtual time with `benchmarks.replay.scenario`.
"0.4.0" below is commit `9f94d51`, which adds only the fix that lets `field_pegase` run.

| ID | Symptom | Cause | In 0.4.0 | Fix |
|---|---|---|---|---|
| N210 | A wrong position for 5.15 s | An old conclusion is published with the age of new readings | Not run | Positions are dated by their support |
| E27 | An injection 7 MW off for 3.7 s | One version is wrong, and the checker then stalls | Not run | The checker reads single cells |
| E29 | Inferred voltages that no reading determines | An estimated tap counts as known | Yes | Its buses are withheld |
| E29 | cb-14006f wrong for 10.7 s | No reading shows the trip | Yes | None is possible for the trip itself |

## N210: the evidence age of an inferred position

The first guess was that `pipeline/old_positions.py` lacks a margin. That is not the cause. Both clients add a version's age to each breaker's
evidence age, and show the position as unknown above 5 s, whatever the next version's delay. The check that failed measures after that expiry.
So the bound already holds by construction, **if the evidence of a wrong position is dated before the operation**. A margin would only hide a wrong date.

That condition can be tested on every version, without waiting for an unlucky delay: for each wrong position after an operation, the *lead* is the as-of time minus
the evidence age minus the time of the operation. A client can show the position for 5 s plus the lead. Three replays of seed 11, from 4 to 22 s, with versions 650 ms apart,
gateway speeds of 0.3, 0.5 and 0.8 and timing seeds 1 to 3, had 23 positive leads of up to 2.0 s. The reported breaker, cb-2729t, has no status after a sequence gap and is
inferred closed, like these; its own lead was not reproduced.

`label_breakers` takes the position from the search's conclusion (`plausible`), but the age from the present readings:

| Hole | Example | Lead |
|---|---|---|
| The conclusion precedes the trip. The present flow is 0, which does not refute `closed`, but renews its date. | cb-413f | 0.2 to 0.55 s |
| The branch has no meter, and the fallback gives an age of 0 although all gateways are seconds late | cb-1175f | 1.6 to 2.0 s |
| A fused reading has the age of its newest sensor, although an older one supplies the flow | cb-1860f | 0.01 s |

**The fix** dates a position by the readings that support it. A conclusion records, for each branch, the age of its oldest flow reading, or else of those at its buses, or else
of the region. That age grows until the next conclusion, and crosses ties in their records. Only a significant flow renews `closed`, with the age of its oldest fused sensor, or of its newest if the flow is over 12 sigmas of its least accurate one.
A position from a checkpoint counts as 5 s old until its first search. The added age is limited to 5 s, so the final check of labels withholds nothing more; the clients expire the position.

| The three replays | Positive leads | Known positions | Of those, unexpired half an interval after receipt |
|---|---|---|---|
| Before | 23 | 586,846 | 552,756 |
| Conclusions dated, by each reading's newest sensor | 1 | 585,597 | 535,596 |
| By its oldest sensor | 0 | 585,510 | 430,290 |
| By its newest sensor if the flow is over 12 sigmas, else by its oldest (adopted) | 0 | 585,551 | 501,868 |

Dating every flow by its oldest sensor cost 22% of the positions on display while gateways are 3 s late and most statuses are missing. Most of that was needless.
The vote fuses only sensors that agree within 6 sigmas, so if their mean is over 12, the newest shows a flow by itself. The counterexample was a smaller flow.
The adopted rule costs 9%. Inferred positions of new past states get other ages too.

It remains open that:

- a position is dated by the readings at its branch, although a search may also use older ones further away;
- `open` without a conclusion is still dated by the newest fused sensor;
- the benchmark does not check the lead. It should, for breakers without a corrupt reading nearby: a run seldom exceeds the 5 s, but each replay has a positive lead;
- `old_positions.py` adds nothing for a client that follows `docs/api.md`. It only shortens the second check of wrong positions, which is on published labels.

## E27: the checker measured its own delay

The 12 sensors of bus index 15501 and its only branch read 488 MW on average from 14 to 18 s, so nothing could hold 495 MW for 3.7 s. One of five replays
(`--timing-seed 2 --interval-ms 300`, from 9 s) has 495.3 ± 1.6 MW at 13.65 s, and 491.6 ± 3.3 in the next version. Two injection sensors had just read 496.1 and 492.5 MW, with sigmas of 4.9,
and the flow readings were discounted to sigmas of 5 MW at about that time. Why the sigma stayed narrow for that version was not traced.

A false value lasts from the receipt of its version to the receipt of the next. The inspector receives that only after `ErrorFinder.find_errors` has returned, which compares a
candidate with each true state of the last 5 s, and loads the whole grid for each. With Poisson events there are 300 of them:

| `find_errors` at 13.6 s, CPU-seconds | No false value | That one |
|---|---|---|
| Before | 0.03 | 4.9 |
| After the fix, which reads only the candidates' cells | 0.03 | 0.03 |

So in this scenario any false version is reported as a violation, and the versions during the stall go unchecked. The original run was not recorded, so this rests on the match of value, time
and duration. Durations of false values in other runs with many true states, such as `field_pegase`, can be too long as well. The fix changes no limit and no verdict on a version.

## E29: `field_pegase.toml --seed 2201`

The replays start cold 4 s before each stretch, with versions 300 ms apart and 4 workers.

### Voltages from an estimated tap

Buses 8140 and 8177 are joined by two transformers of equal ratio, with P and Q meters at one end, and no voltage reaches them. Such flows do not determine the level of the voltages.
Their observed Q flows differ by 7 Mvar, although the true ones are equal. So a search suspects a tap, and applies a correction of -0.6% to one of them. Unequal ratios drive a circulating flow that is proportional to |V|², so the
area's Jacobian gains a rank, and `is_determined` accepts both voltages: 1.021 ± 0.07 to 0.09 pu for 1.090. That is about the solver's start. The same two readings are used for the tap and for the voltage.

Both releases do it: 0.5.0 from 5.4 to 6.2 s, and 0.4.0 at 8.0 s, each with 8 values within 3 sigma of the truth. The original run's buses were not recorded, and one more run on a cluster had no such sample.

**The fix.** The search has the taps as variables. Where its analysis determines the voltage at neither end of a branch with a corrected tap, the conclusion marks both buses
as unexplained, and the area discards their readings (`test_parameter_rivals.py`). A limit on the sigma would hide this case,
but the replays have voltages with sigmas of 0.2 to 0.45 pu that the reference does determine.

Instance 460680 has another cause. Branch 117 trips behind a gateway that is frozen with noise, and the frozen voltage of the dead bus 111 determines that of bus 9 through it. The
wrong position is exempt, but `check_inferred_labels` judges on the true topology and has no exemption. The value is within 2 sigma. That check should use the published position where it is exempt.

### cb-14006f

Gateway 487 freezes at 22.35 s, and branch 9058 trips at 23.37 s with 1.4 MW. The gateway has both ends. All its 528 analog sensors report on change, so no repeated value shows the freeze,
and the trip moves no sensor of another gateway by more than 0.14 sigma. Both releases show `closed` as observed, and their replays from 22 s report the same 5.48 s.

The checker does not exempt it, because any contradicting reading in its pocket forbids that. This pocket has 138 buses, and had 66 such readings at 22 s, before the freeze. The contradictions that were listed are at
other gateways. **Design:** a contradiction should count only if it is gone with the true position, which takes a second solve of the pocket. That changes the definition of an exempt error, so it was left.
Whether later changes inside the frozen gateway could reveal the freeze was not examined.

### A false reactive injection

No snapshot tells a wrong shunt from a wrong Q sensor at its bus. That rival was solved only when a challenge was due, so most conclusions left it out of the sigmas. It is now solved in every search.

### A closed breaker that only the prior shows

Behind a breaker without a report, a part without any live reading keeps its voltage prior of 1 ± 0.1 pu. The charging of its lines then draws a flow of 5 sigmas for one bus, and more for several.
That flow refuted `open`, so the breaker was inferred closed and the part live, although it was dead. Without a meter, the flow into such a part must now have 1.5 times the significance that
its voltage alone gives it (`positions.py`).

### Two errors of the checker

- **A late opening and a late reclosure counted as one period.** A client was reported to show cb-31898f wrongly for 7.31 s (`storm_poisson.toml --seed 9101`, with gateways seconds late), although the
  breaker was open for only 4.03 s. The reclosure makes the shown `closed` right, but the checker missed that if the late `open` arrived before its next look. A true operation now ends the period.
  The run was not reproduced, so this rests on those times. The two periods would be 4.03 and 3.28 s.
- **A restored bus.** `find_invented_values` judged only on the true topology at the as-of time. A sample 70 ms after a restoration shows 6 buses as de-energized, from zero voltages that are still the newest readings.
  Their loads are unobservable once they are live, so the zeros counted as invented. But a value is inferred if fresh readings determine it, and the open statuses were still fresh.
  So the checker was wrong. It now accepts a 0 that such statuses determine, [and nothing else](lasting-faults.md#independent-test) (`tests/verification/test_invented_values.py`).

### Other violations seen, and not traced

| Run | Violation |
|---|---|
| Replay from 22 s | 6 in all, and 28 on 0.4.0. The longest false value is 15 Mvar for 0 at bus index 7880, for 2.2 s, after the reversed meter q-11512f is repaired at 24.16 s. The replay started after the reversal. |
| A cluster on 8 shared cores, with 60 versions and a coverage of 43% | Bus index 1060 is wrongly energized for 5.3 s from 24.35 s. A past state of the warm-up has 110.7 ± 6.7 MW for 68.1 at bus index 4385. |
