# Wrong positions that leave no residual

## Problem

The search among [competing explanations](competing-explanations.md) starts from residuals. A wrong status often leaves none:

- A contact sticks on a line without charging. Open at one end and open at both give the same readings.
- A feeder loses its supply. One unreported breaker explains that, so no explanation needs to doubt the others.
- A status opens falsely. The readings that contradict it are older than the report, so they count as obsolete, or their flow is within the noise.
- A gateway freezes. Its readings fit until the grid changes behind it, and may fit another topology afterwards.

On 2,000 unseen instances, 29 had a wrong breaker for over 5 s and 6 a wrong energization. In the other direction, a gateway outage
made every flow on its branches unknown, although most were determined under both positions.

## Options

| Option | Result |
|---|---|
| Make the position and gateway hypotheses cheaper | They are proposed only from residuals, so most cases above never reach them. A redundancy cost of 1.5 in place of 2.0 for a failed gateway gave 9 in place of 10 false instances of 196 frozen ones, the same 9 wrong breakers and 3 more coverage misses, and blamed a gateway for one faulty sensor. |
| Remove a doubted report before the solve (chosen) | The branch then has free flows, and the tests that exist for [unreported breakers](breaker-tests.md) decide it. A position is shown only if the trusted readings exclude the others, whatever the search has visited. It costs about 25 µs per area and attempt. |

The doubts come from the order of events, which no explanation's cost contains:

| Module | Doubts |
|---|---|
| `network/reports.py` | CLOSED, once the far end has opened or the flow has dropped to zero for no reported reason. OPEN, until a newer reading confirms it, and after flows have refuted it. |
| `network/cuts.py` | Every CLOSED on a path between a reading of a live bus and one of a dead bus |
| `measurements/failures.py` | A gateway whose readings repeat exactly since its last variation, or step to 0 since its last other reading |
| `publication/labels.py` | OPEN at one end, while a trusted reading shows a flow, or the buses behind it have a voltage and no source |

## Bounded branches

An unreported branch that was closed, and shows no sign of opening, keeps its equations (`explanations/openings.py`). Its opening is a
rank-two change of the solution. Every variance grows by the square of a quarter of that change, so the truth is within about 4 sigmas
under either position. With a fifth, the error of the linearization left 5.2 sigma. A tie needs the agreement of both areas.
A branch is not bounded at a bus that only undecided branches connect to a live reading, because no sigma covers a loss of supply.

| Coverage of an outage, seed | 19 | 65 | 369 | 445 | 483 | 664 |
|---|---|---|---|---|---|---|
| Free flows | 0.918 | 0.874 | 0.923 | 0.888 | 0.895 | 0.944 |
| Bounded | 0.962 | 0.974 | 0.992 | 0.975 | 0.917 | 0.991 |

On 396 new instances the coverage misses fell from 56 to 50; false values went from 13 to 14 and wrong energizations from 3 to 4.

## Results

Instances of `python -m benchmarks.replay.instances` whose first fault is a trip, a wrong status, a failed gateway, an outage or an
island. Seeds from 10,000 ran on case30, case33bw, case118zh, case94pi, case74ds, case24_ieee_rts, synthetic80 and synthetic160. The
later commit also has other work on the estimator, so not all of the gain is due to this decision.

| Seeds | Commit | Instances | False value | Wrong breaker | Wrong energization | Past state | Coverage miss | Mean coverage |
|---|---|---|---|---|---|---|---|---|
| 0 to 1,139 and 10,000 to 10,759, used in development | 8e8d763 | 800 | 35 | 10 | 3 | 24 | 153 | 0.970 |
| The same | f44cf2e | 800 | 16 | 5 | 2 | 6 | 87 | 0.978 |
| 5,000 to 5,599 and 14,000 to 14,399, unseen | 9478567 | 419 | 11 | 6 | 3 | 1 | 56 | 0.977 |

**On unseen seeds the share of wrong breakers is 1.4%, against 1.3% before.** The classes that were diagnosed are gone, and others of
the same total size remain: four of the six have a gateway that freezes with noise, and two have two stuck ends and a second fault.
On average 3.4% of the breakers are unknown. Of 21 outages without a second fault, 7 miss the coverage limit, against 9 before. Their
mean fell from 0.951 to 0.940, because one sample, 0.4 s after a trip, has 0.454.

The longest wrong breaker and wrong energization in `python -m benchmarks.replay.scenario`, in seconds:

| Scenario, seed | Before `cuts.py` | At 8710fea or later |
|---|---|---|
| `field_radial`, 1 | 6.2, 3.6 | 1.8, 1.9 |
| `field_radial`, 2 | 14.0, 9.5 | 3.8, 3.8 |
| `field_radial`, 4 | 14.1, 8.3 | 6.4, 9.1 |
| `field_small`, 1 | | 1.0, 2.4 |
| `field_activsg10k`, 1 | | 9.6, 3.4 |
| `field_pegase`, 1 | | 5.8, 2.8 |
| `bad_telemetry`, 1, first 25 s | | 2.1, 0 |

## What failed

- **A drop of 10 sigma** to zero doubted good breakers, because small flows end within the noise of zero by chance. It is now 20.
- **Counting exact repeats** made every gateway of a feed without noise frozen. The repeats must follow the gateway's last variation,
  and the other gateways must not repeat. A freeze is latched, since a fused reading also varies when one of its sensors expires.
- **Cutting at the first sight** of a live and a dead bus removed the statuses of whole blackouts, whose zeros arrive over 2 s. The same
  evidence must now last for two attempts.
- **Inferring a closed end from charging** that no sensor measures showed open ends as closed.
- **Believing a refuted opening again** when noise or a change hid the refutation showed a live bus as dead for 6.8 s. Keeping every
  refutation was wrong too: the removed reports were the evidence against a gateway with inverted statuses, so its hypothesis was
  dropped, and its one uncheckable report was believed. A refutation is kept only for a gateway that is not distrusted.
- **Removing the far end's CLOSED** disabled an older rule that required that report, and a falsely opened feeder was shown as open.
  No random instance found it: the checker exempts an error that leaves no residual. A test that was written for another purpose did.
- **Subtracting one median from a region's angle variances** left rounding errors as the effect of an opening, because each connected
  part has its own mean, which only damping fixes.
- **A rejected meter** confirmed a false opening for 6 s in `field_small`: the search preferred a meter that fails at the moment of the report.
- **Blaming a gateway without any sign of failure** for a wrong connection in the model showed its closed breaker as open for a whole
  run. Such a branch now keeps both positions. Its flows can still be false.

## Known failures

- A gateway that freezes and keeps its noise, or whose scans take 10 s, across a trip that no other gateway measures.
  In `field_activsg10k` one of three parallel circuits trips behind such a gateway. An impedance error on the next branch fits, and the
  true explanation costs 172 more. Nothing yet uses the fact that this impedance fitted before.
- Two stuck ends on a branch without flow sensors. If its inferred flow ends, that could be doubted like a measured one, but is not.
- A false opening inside a de-energized region, where no reading can contradict it. The checker exempts most of these, but not when
  an unrelated reading within four branches is off by 6 sigma.
- A restoration under slow scans has a low coverage, because every reading from before the closing is obsolete.
- An area can lose its bounded branches for one conclusion, for about 0.3 s, if three passes find no stable set. Seed 65 has 0.861
  in such a version. Six passes gave it 0.887, and changed no result of 185 outages and restarts from a miss to a pass.
- A tie is not bounded if one area's region lacks the loop through it. The sigmas of an area that cannot bound a neighbour's
  branch do not cover its opening.
