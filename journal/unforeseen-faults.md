# Faults that the estimator was not designed for

## Problem

The search among [competing explanations](competing-explanations.md) was developed against our own simulator, and every fault of that
simulator has a hypothesis. So nothing showed what happens when the true cause is not on the list, or whether the estimator and the
simulator share a mistake.

## Method

`python -m benchmarks.outside` was written by someone who wrote neither. Truth is a Newton power flow on pandapower's admittance
matrices and derivatives, for case39, case57, case118 and ACTIVSg200. The point lists and readings are its own: 4 to 6 or 14 to 23
analog sensors per bus, 10 to 30% of the buses unmetered, 1, 3 or 6 areas, a reading each second and by exception, and the reports of one
event up to 100 ms apart. It shares the MATPOWER importer, the telemetry table, the estimator and the checker. Each case has one fault,
runs for 9 s after it, and has two past states. It has no current, angle or setting sensors, and no islands.

Seeds 0 to 19 were used for development. The figures below are of seeds 100 to 115 at fdf2b6b, which had not been run before:
`python -m benchmarks.outside --first-seed 100 --count 16 --list`. Each cell counts cases of 16.

| Designed for | False value over 1 s | Error in a past state | Mean coverage |
|---|---|---|---|
| None; a trip with prompt flushes, with 2 s flushes, on deadbands | 0 | 0 | 1.000 |
| Both statuses stuck; zeros after a reboot; frozen gateway | 0 | 0 | 0.998, 0.991, 0.989 |
| Capacitor step; load that the model lacks; leaf sensor times 1,000 | 0 | 0 | 1.000, 0.998, 1.000 |
| Tap step | 0 | 1 | 0.999 |
| Lines up to 2% off; 3 to 10% off | 0; 1 | 0 | 1.000; only 97.4 and 97.8% within 3 sigma |
| Staggered 4 s scans and a generator trip | 0 | 3 | 0.991 |
| Bursts of 12 times the noise | 0 | 1 | 0.959; median error ratio 2.3 |
| Outage with a trip inside | 2 | 3 | 0.974 |

Stuck statuses, zeros and a frozen gateway also ran once each through `GatewayClient` and a cluster (`--cluster`). The longest false
values lasted 0.5, 0 and 0.1 s.

| Not designed for | False value over 1 s, without `connections.py` | With it | Error in a past state | Mean coverage |
|---|---|---|---|---|
| Drifting power or voltage, clipping, stuck bit, CT ratio, wrong phase, one sensor in kW | | 0 | 0 | 1.000 |
| A gateway in kW; one that replays its last 6 s; a clock 0.8 s off | | 0 | 0 | 0.983, 0.984, 1.000 |
| P and Q swapped | | 1 | 0 | 0.995 |
| Oscillating load | | 0 | 1 | 0.977; only 94.3% within 3 sigma |
| VT ratio of a whole bus | 0 | 0 | 0 | 0.985 |
| Two bays crossed | 1 | 1 | 1 | 0.992 |
| Two gateways crossed | 0 | 0 | 0 | 0.952 |
| A line ends at another bus than in the model | 12 | 3 | 3 | 0.957 |
| A line that the model lacks | 14 | 4 | 5 | 0.971 |
| Busbar split without a breaker | 6 | 1 | 1 | 0.918 |
| Series capacitor bypassed (2.5 times the reactance) | 4 | 2 | 2 | 0.970 |

No case had a wrong breaker or energization for over 5 s.

## What failed, and why

Faults of sensors generalize: "this reading is wrong" does not care how. Faults of the model's *connections* did not. "If no explanation
fits, the pocket is unknown" almost never applied, because something always fits: a missing line is two bad meters, a split busbar is a
meter and an impedance, and a failed gateway covers anything. The limit on a cluster's cost, 130, needs five or six faults, and these
need two. The result was an injection of 63 ± 2 MW for -97, for ever.

A second fault was plain: an impedance correction over 90% was replaced by 0, and the values were published as if it had been applied.

The one failure of swapped P and Q was a third: a load at a zero injection cost 20 and a bad meter 32, exactly the margin apart, so noise
decided whether the meter was a rival, and 67 MW were invented. A load now costs 24. That case passes; of 76 instances of the designed
faults, the failure counts are unchanged and one with noise bursts has a coverage of 0.87 for 0.93. The tables are from before this change.

## Options

Counts are of false values over 1 s in 120 development cases of six wiring and model faults. Other changes of the estimator
landed between the rows, so differences of one or two mean nothing.

| Option | Result |
|---|---|
| Lower the limit on a cluster's cost to two faults | Not built: every pair of real faults would lose its surroundings. |
| A rival "the connections of this bus are wrong", which replaces the hypotheses at that bus; sigmas for two imbalances that cancel | On the first six seeds of four model faults, 12 of 24 became 2. Twelve new seeds had 12 of 48: the symptoms are often at the neighbours. |
| It may also replace the hypotheses within two branches, and a refuted balance that lacks one of its flows | 10 of 120. Chosen. |
| Every gateway that fails without a signature is unknown | 9 of 120, and coverage 0.946 for 0.957. Rejected. |
| One more rival: all readings of one bus are wrong | 9 of 120 for 10, and three of 152 instances of the designed faults lost 2 to 14 points of coverage. Rejected. |

The rival is tested in the conclusion, not in the search: it has no estimate to offer, and costs no solve unless the faults near a bus
cost over 36. `python -m benchmarks.replay.instances --count 76` has the same counts of failures and the same coverage with and without it.

Three wrong guesses:

- That `search.best` is the best explanation. A carried one also holds its rivals' lasting faults, which then looked like a
  coincidence. Two of 152 instances lost 5 and 8 points of coverage until only the likeliest explanation counted.
- That the best explanation has always been analyzed. Where it had not, an area dropped its doubts and never searched again.
- That the pocket could be added last. Impedances had been fitted to the misfit that the rival explains, and falsified buses outside it.

## What still fails

This table is from before the [protection levels](protection-levels.md), which cover the first row.
[E5](bugs/E5-wrongly-connected-sensors.md) and [E7](bugs/E7-wrong-connections.md) have the later state.
Each case is `python -m benchmarks.outside --faults FAULT --show SEED`.

| Class | Cases | Why |
|---|---|---|
| A missing line with one unchecked end | `missing_line` 110, 112, 115 | The readings are exactly those of one bad meter. Withholding for it would withhold around every rejected injection. |
| A structural fault that fits as *one* impedance | `busbar_split` 111 | Likewise; the rival costs 26 more. |
| Two cheap faults, far from the bus that is tested or outside the margin | `missing_line` 104, `wrong_connection` 18 | In 18 the test passes in some snapshots only. A doubt is not carried from one to the next. |
| A good gateway is blamed, which leaves the bad readings unchecked | `crossed_bays` 8, `vt_ratio` 8, `wrong_connection` 14 | The last also shows a closed breaker as open for the whole run. |
| A VT ratio error behind a transformer fits as a tap | `vt_ratio` 2 | The scaled powers have no other check. |
| Not diagnosed | `wrong_connection` 102, 112, 114; `capacitor_bypass` 12, 102, 109; `crossed_bays` 106; `outage_with_trip` 107, 115; `lines_10_percent` 110 | |

Where the connections are in doubt, the best explanation's sensors are still listed as rejected, up to 132 good ones with redundant
sensors, and nothing tells the operator that the model is the suspect.
