# Bad data

## Problem

The largest-normalized-residual test is the accurate one, but needed 29 to 120 iterations in the prototype, and an attempt
has time for about one sweep.

## Options

Prototype, errors of 10 to 100 sigma; RMS error in MW (0.36 without errors) and iterations:

| Errors | Mean | Vote | Vote and Huber | Residual test per sensor | Vote and residual test |
|---|---|---|---|---|---|
| 5% of sensors | 5.01, 3 | 0.44, 3 | 0.39, 4 | 0.38, 319 | 0.38, 4 |
| 5% of sensors, 35% lost | 6.85, 3 | 4.37, 3 | 2.62, 15 | 1.08, 226 | 0.94, 29 |
| 5% of quantities, all sensors alike | 9.37, 3 | 9.38, 3 | 5.58, 32 | 4.66, 329 | 1.39, 120 |

The last column was chosen, with three changes that remove its iterations from the critical path:

- Tests run inside the area, before the sweep. Running them once per sweep was refuted on paper: one area that needs 120
  iterations would make every attempt late.
- A removal is a rank-one update of all residuals and variances, so up to 24 readings go per factorization.
- Verdicts carry over, and are retested against the previous estimate at no cost. "A rejected sensor stays rejected" was
  refuted too: a repaired sensor must return, and a moved area must keep its verdicts.

## What failed

- **A fixed threshold.** With readings of different ages, 350 to 750 good sensors were listed as rejected and attempts took
  up to 19 rounds. The tolerance now grows with the reading's age and with the uncertainty of the others' prediction. The
  normal day then took one round in nearly every version, with 0 to 2 rejections.
- **Parameter errors of 2%** rejected 495 of 20,000 sensors. Scaling the threshold by the area's residuals before rejection
  was dropped on paper, because several moderate errors would protect each other. It is scaled by the misfit that remains
  after rejection; 6 sensors stay rejected.
- **One reading at a time for a faulty gateway.** Its readings agree with each other, so the test removed good neighbours
  and left unpaired P and Q that never converged; 400 of 2,650 corrupt sensors were missed. Up to four gateways are now
  tried as a whole, also in place of one already in quarantine; 20 to 90 are missed.
- **Ending a quarantine** when under 12% of the gateway's readings were contradicted ended it at once, because most cannot be
  checked. The share is now of those that can.
- **Currents near zero** caused a second round in a quarter of the storm's versions. A live attempt uses a current only
  above 12 sigma, and tests the others against the estimate.
- **Protecting voltage readings.** A lone voltage sensor was rejected with a contradictory pair of powers, so one that is
  more plausible than its replacement is now kept. That alone let a false solution stand, with 0.3 per unit labelled observed.
  A reading far from its own estimate now makes its surroundings unknown.
- **A quarantine covered only the readings in use at that moment.** A mis-scaled gateway's voltage reading stayed outside it,
  with nothing left to check it: 0.51 per unit was published as observed in 10 of 73 replayed versions, each with 30 times the
  usual RMS voltage error. A quarantine now extends to all of the gateway's readings.
- **All stale readings as one cheap explanation.** For tens of milliseconds after a switching event nearly every reading of
  the area and its neighbours is stale, so any two faulty sensors discounted about 700 readings, for up to 2 s. The
  remainder did not converge. The explanation now costs one fault per 100 readings.
- **A quarantine ended when nothing could check it.** On a radial feeder whose sensors each had another scale error, the vote left
  few values, the quarantine ended for want of contradictions, and four buses were published at 0.8 per unit in a third of the versions
  (`bad_telemetry.toml`, seed 102). Wide disagreement among a gateway's redundant sensors now starts and holds a quarantine by itself.
- **A miswired gateway was rejected reading by reading**, and the remainder put 80 MW on a line for 25 s. A gateway with a quarter of
  its readings rejected is now quarantined. Applied to several gateways of an area at once, that rule kept an area with garbage from
  withdrawing, and 89% of the healthy areas' voltages became unknown; it therefore applies only to a gateway with most of its area's rejections.

## A gateway with every power reversed

`bad_telemetry.toml` on the unseen seed 213 had an error ratio of 3.0. Its two reversed gateways agreed with themselves, and
only a few readings at their edges could be contradicted. In one area a good neighbour was quarantined instead; flows were wrong by up to
66 MW, with sigmas of 0.1, for the fault's 25 s.

| Rule | Replay of seed 213, first 16 s: RMS error of voltages, 0.001 pu / of powers, MW |
|---|---|
| None | 0.22 / 0.33 |
| Quarantine after two rejected readings equal the negative of their estimates | The same: by then the estimate has followed the wrong readings, so it never applied |
| **Compare with the previous estimate, before the solve: four elements, rejected ones counting twice** | 0.10 / 0.13 |

Seeds 211 and 212 gave the same figures with and without it. The evidence is strongest in the first frame, when many powers change
their sign and keep their size. A gateway that is reversed from a flat start does not have that frame, and is left to the older rules.

As first written, the rule also quarantined a good gateway at a resynchronization, where flows really reverse; an existing test caught
that. Real reversals change the flows' sizes, so each element whose size changed now counts against the rule. Seeds 213 and 211 kept their figures.
