# How areas agree

## Problem

Each of 300 areas solves its own part of one WLS problem, and a version is due every 50 ms. A round of messages between
small machines costs 3 to 10 ms, so a scheme can afford a handful of rounds. A paused area must not make the result drift.

## Options

Prototypes on 38,199 buses in 300 areas, warm start with one trip. Rounds for one Gauss-Newton step to within 0.1 sigma,
with 2% angle sensors / with none:

| Scheme | Rounds | With one frozen area |
|---|---|---|
| ADMM, scalar penalty | over 3,000 / over 3,000 | |
| ADMM, matrix penalty | 396 / over 3,000 | The stopping test passed at errors of 8 to 483 sigma |
| The same with Anderson acceleration | 110 / 398, each with a global reduction | |
| Gaussian belief propagation | 174 / over 5,000 | Similar |
| Conjugate gradients, Schwarz and 1,000 adaptive coarse vectors | 36 / 32, of 4 hops each | |
| Schur complements on a merge tree | 1 sweep; 6 hops on 8 workers | Cannot complete, so cannot drift |

The merge tree was chosen. It also yields exact variances and the null space, which labels need. ADMM is kept as a
configuration option; [its comparison](admm-comparison.md) has the measurements on a cluster.

## Decisions inside the scheme

**Only bus voltages are shared.** Cutting each tie in the middle would make topology local, but has 12,500 shared unknowns
instead of 9,900 and needs stiff constraints at every tie. Instead, free flows and short branches stay inside one area, so
the tree's structure never changes, and one exchange of tie records precedes the sweep. That exchange is needed anyway, for
islands. It also removes a rule that was refuted on paper, that each area processes its own topology: a tie that opens at
one end would stay closed in the neighbour's model.

**Areas keep their own linearization points.** Messages refer to a common base, so warm starts from different attempts,
and flat starts, combine without a special case. A rotation is exactly linear in polar coordinates; components that are
misaligned by over 0.05 rad are rotated along a spanning tree first. A flat start is therefore a local solve per area,
followed by 3 to 5 sweeps, also with 150-degree shifts.

**Later rounds touch only changed paths.** An area whose quadratic model still holds keeps its Schur complement.

**No old factorization.** In the prototype, an old factorization with a fresh Jacobian diverged in all cases at this size.

**All-to-all for summaries.** A gather and broadcast would send 7 times 300 kB from one worker; all-to-all sends 40 kB per
pair in one hop. It is quadratic in the workers, so above 16 they use a staged all-gather, which keeps the even load
([separate machines](separate-machines.md#summaries-between-300-workers)).

## What failed

- The first version let rounds continue until all areas were satisfied, up to 22. With late gateways, one attempt took
  7 s, the sequencer suspected the workers, and the result broke P11. A live attempt now has 3 rounds. The last step is never
  shortened, so that all areas publish the same boundary voltages, and what has not settled is unknown.
- An area with garbage readings pulled the voltage level of the whole grid, through the tight zero-injection constraints.
  Healthy areas then saw large errors, dropped their own readings, and kept those verdicts: 97% of the grid stayed unknown
  for good, in several independent runs. Now an area that is inconsistent by itself withdraws, all areas discard the step
  that it distorted, only areas with trouble of their own drop readings, and three failures clear all verdicts. In replays
  at full size with gradually arriving gateways, bulk expiry, cancellations and reassignments (3 seeds), coverage was complete
  again in the first version with complete readings.
- Bad-data tests in the first round of a flat start blamed good readings for a neighbour's linearization error. They now
  wait until no area reports a distorted step.
- One version after a resynchronization, 1,047 voltages were wrong by up to 0.13 per unit and 55% of the grid was unknown
  (`islanding.toml`, seed 3, replayed at 1.6 versions/s). Two buses had been behind branches under test while their island was
  rotated. The branches returned to closed without a new screening, with 0.35 rad across them, and the step's linearization
  error of 26,000 sigma pulled the whole grid. A branch that becomes closed now always triggers screening, and an area that is
  still off by 1,000 sigma before the last round withdraws even if it has rejected nothing.

## Fewer rounds

A storm's steps happen at about 90 instants, so its p99 freshness is that of the worst one or two. Replays
(`experiments/replay_estimator.py`) showed where second and third rounds came from: for about 1 s while a silent region's readings
expired one by one, for 1 s after it returned, and once per second wherever relaxed branches were retried. Screening then took
20 to 60 ms on one worker of a busy machine.

| Change | Effect in a full-size replay |
|---|---|
| A silent gateway's readings expire together, after 4 s | 10 consecutive attempts with three rounds became 2 with two. It costs the region's remaining coverage for 1 s. |
| Errors below 1 sigma count as converged; other new local problems, and relaxations, wait for the next attempt | Not measured by itself. It removes the retries' rounds, and those for slowly converging currents. |
| Unmeasured branches at a returning gateway are relaxed in advance, and restored at most every 250 ms | Up to 53 screening solves in one area became 14 |
| A breaker that screening proved closed is retested every 400 ms, and a report that merely expires triggers nothing | Not measured by itself. These two triggers had caused 80% of the screening time in a steady outage. |

Together, on a quarter-size storm: 62 of 802 attempts had several rounds before, 30 of them three; afterwards 5 of 671 had two. At
full size, the first 0.3 s after a region returns still take three rounds.

One area stayed unknown for as long as an island existed (`islanding.toml`, seed 202, so that seed is no longer unseen). The island's
border had cut off a bus with a shunt and no voltage sensor. Its zero power readings drew its voltage to the lower limit, which
screening took for a false solution of the whole area. The plausibility test now skips components without a live reading.
