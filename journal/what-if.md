# What-if: base case, unknown inputs and solver

## Base case

The version's injections are exact to 0.001 MW, but its voltages are rounded to 1e-6 pu and 1e-4 degrees; across a
branch of 1e-4 pu that is over 1 MW. The base case is therefore a power flow on the injections, not Y V. On an exact
state of the 38,000-bus grid it reproduces every flow to 0.001 MW. With 4% of the buses hidden, and their scheduled
injections scaled to the published flow into the region, the largest mismatch is 8.1 MW. Carrying the mismatch as an
offset keeps it from tripping a relay. The same offset makes the DC mode (mismatch 10.3 MW) start from the published
flows.

## Unknown inputs

A storm leaves hundreds of breakers unknown, so enumerating them is impossible, and refusing to answer would refuse
nearly every job. Only unknowns near a changed flow get variants, and only two variants run, because each costs as much
as the job itself. The result says that the range is no bound.

## Solver

The benchmark's jobs lose one branch in each of 40 areas: a random one or, in every second job, the one with the most
flow. At 38,000 buses they take 1 to over 100 steps, with about two power flows each. The first measurements used only
random outages (1 to 15 s) and hid the problem: on the real mix the mean was 14.3 CPU seconds and the worst job 84.
All times are from a busy shared machine, where equal runs differed by up to 1.5 times;
`experiments/measure_what_if.py` repeats them.

| Option | Per power flow | Note |
|---|---|---|
| lightsim2grid Newton with KLU | 0.31 to 0.38 s | Analysis 0.065, factorization 0.116, two refactorizations 0.121; the Python entry point repeats the analysis on every call |
| Its chord policy | 0.26 s | 5 iterations instead of 3 |
| One SuperLU factor per job with Anderson acceleration | 0.23 s | Expected 0.06 s. It needs 14.5 iterations, not 8. Kept in `experiments/what_if_alternatives/` |
| Own Newton, renewing only changed columns of the factor | 0.015 to 0.03 s | Chosen |

One trip moves few branches by over 1%, and their paths in the elimination tree hold 200 to 800 of 36,480 columns. No
library that we found redoes only those, so `whatif/network.py` does. lightsim2grid remains the cold start and the
tests' reference. With the old cascade rules, 14 of 16 jobs gave the same loss to 0.001 MW. The other two now lost the
whole grid, which led to the next section. Timed alternately, three jobs took a mean of 10.0, 9.1 and 8.0 CPU seconds before, and 0.90, 0.62 and 0.95 with all changes on this page.

| Change, each by itself | Effect |
|---|---|
| 2x2 block products as vector operations | A refactorization takes 3.3 ms instead of 5.5 to 6.6 |
| Renewal threshold 0.01 / 0.02 / 0.05 / 0.1 | 1,733 / 1,506 / 1,434 / 1,657 refactorizations and 2,062 / 1,895 / 2,331 / 3,357 substitutions. From 0.05 on, outcomes changed |
| No renewal after a step below 0 / 0.01 / 0.03 | 1,894 / 1,571 / 1,379 refactorizations, equal outcomes; 0.02 is used |
| Union-find for islands | 0.5 ms per step instead of 4 |
| Reusing the response to the slack in every solve | Wrong: a stale one made a solvable case on case1354pegase diverge. It is now renewed when it matters |

Not built: iterating only on the changed region. By count it saves little, since a solve takes about three global
iterations and would still need two or three.

### Why not the library

A step needs two power flows (the trip, then the reactive limits). The 60 recorded jobs described below take 2,225 steps
with their variants, so a job needs about 74 power flows. At lightsim2grid's best, 0.26 s, that is 19 CPU seconds for the
mean job, or ten cores at one job per 2 s; a job of six steps would miss the target. Even with a free symbolic analysis,
its three numeric factorizations cost 0.18 s per power flow. Ours takes 0.012 to 0.016 s in all. The library therefore does
what is rare and where robustness counts: cold starts. Branch admittances and coupler flows are shared with it in
`model/power_flow.py`, and `tests/whatif/test_network.py` holds the two solvers to 0.05 MW of each other.

### Second pass

One full storm supplied 20 versions with their requests, and 40 more requests of the same mix were run on those
versions. In the main cascades, refactorization took 29% of the time, substitution 22% and the mismatch 11%. Counts are
for 8 of the jobs (212 power flows); times are from a busy shared machine.

| Change, each by itself | Effect |
|---|---|
| Renew an ancestor column only once its pending change exceeds a tolerance: 0 / 0.03 / 0.1 / 0.3 / 1 pu | Refactorization 1.76 / 0.61 / 0.65 / 0.55 / 0.63 s; 734 / 807 / 875 / 955 / 1,165 substitutions. Outcomes changed at 1; 0.02 is used |
| Sum the diagonal of Y per node | A mismatch takes 0.75 ms instead of 1.9 |
| Accept an older response to the slack (0.02 for 0.002), but never after a divergence | 58 renewals instead of 163 |
| Substitution as vector operations | 1.5 ms instead of 1.9 |
| Single-precision factor, below 2e4 pu of admittance | Substitutions 0.75 to 0.97 s instead of 1.2 to 1.6, with the same iteration count |
| Nested dissection (METIS) | Rejected: 28% less work per path, but 9% more entries and slower substitutions |
| Columns sorted by level and length, or read in descending order | No gain: a substitution waits for memory, not for branch prediction |
| Check reactive limits at 1 MW of mismatch, then converge | No gain: 15% fewer iterations, but 53% more solves to set up |
| Tolerance of 0.1 MW | Rejected: 20% fewer iterations, but a distribution feeder's loads are that small |

Timed alternately on 13 of the storm's jobs, the mean was 1.04, 1.02 and 1.07 CPU seconds before, and 0.50, 0.52 and 0.60
with these changes and the screening below. The profile is now flat: substitution 23%, refactorization 14%, mismatch 12%.
Each step is still a few passes over the whole grid.

Of the 60 main cascades, 56 kept their loss within 0.5 MW and two within 0.11%. The other two are collapses of a large part of the
grid, and one went from 265 to 92 GW; on case300, two outages went from 9.5 to 15.6 GW. Where Newton's method gives up
decides the pocket, so such results now carry a warning. Splitting the grid as out-of-step protection would, instead of
de-energizing the pocket, is untried.

## False blackouts

Three of the eight severe jobs lost all 263 GW, from a collapse in a pocket of about 100 buses.

1. Shedding by distance from the largest DC angle growth failed five times, and then the island was given up. The
   pocket now comes from Newton's last step, which near a collapse is the singular vector. Alone, this made it worse:
   8 of 24 jobs lost the grid.
2. The start was the previous solution, at the nose of its PV curve, from which every reduction overshot: the first step
   grew from 6 to 44 as load was shed. Only divergence from the base voltages now counts (3 of 24).
3. Generators stayed at their upper reactive limit forever, so a pocket that had shed its load over-excited itself. They
   are now released, and a pocket that three rounds do not cure is disconnected by itself (0 of 24).
4. One job in 60 restarted from base angles that had drifted by 1.5 rad across the grid, which looked like a collapse of
   half of it. Only magnitudes are reset now. That job still ends in a blackout, but through 100 overload trips.

A generator at a limit also no longer counted as a source, so its later island was de-energized: one job lost 92 buses
instead of 36. Releasing created a cycle between the limits that cost nine power flows in every later step; each release
now widens that generator's tolerance.

## Cost of variants

Two variants triple a job's work. With 2 to 4% of the buses hidden:

| Option | Result |
|---|---|
| Start from the main cascade's end wherever no unknown is near | No gain (mean 5.1 against 5.3 CPU seconds), and two of 12 jobs got other ranges |
| Vary all unknown loads, so that variants can start beside the main cascade | Worse (6.8 s): 25% more load in a whole region cascades by itself, to 18 GW instead of 1.5 |
| Skip a variant whose first step differs only far from every pickup | Equal losses within 0.01 MW; halves 4 of 16 jobs, but saves only 8% of the mean. Replaced |
| Run the two variants in threads | Kept; it shortens the wait only where cores are free |

The skip was all or nothing: one changed relay made a variant repeat all 40 areas' cascades. Starting from the main
cascade's end had failed because neighbourhoods of changed flows merge across the grid. Relays that are close to their
pickup do not: two steps now count as coupled only if both move such a relay by over 0.5%. A variant blocks the relays of
the steps that are not coupled to it, and adds their losses from the main cascade.

| 60 recorded jobs, 79 variants | Variant steps | In cascades under 60 steps | Variants that differ from a full simulation |
|---|---|---|---|
| Simulate everything | 1,678 | 877 | |
| All-or-nothing skip (earlier solver) | 1,429 | 606 | |
| Block independent steps, and unblock them when reached | 1,174 | 476 | 1: 1,334 MW for 1,888 |
| Also superpose both rises, and restart if a step is reached too late. Chosen | 1,213 | 515 | 0 |

In the wrong one, a branch overloaded only under the variant's trips and a blocked cascade together. On a 2,500-bus grid with
30 outages and 10% hidden, where little is independent, 9 of 297 variants differ from a full simulation by a trip or over
0.5 MW, and by 2.5% of the loss at most. Long cascades are one coupled group and gain nothing.

## Before the second pass: the 3 s target was missed

| 38,000 buses, one process, 60 jobs, no queue | Mean CPU, s | Wall p50 / p95 / max, s |
|---|---|---|
| Everything known | 0.85 | 0.59 / 1.9 / 7.5 |
| 2% of the buses hidden | 2.3 | 0.91 / 6.6 / 15.6 |

So even without queueing, a storm's dark regions put p95 at about twice the target; the slow jobs are those whose
cascade runs through the dark region, three times over. Cluster runs were all on a machine with a load of 30 to 80 on 32
cores, where what-if workers, at niceness 15, got under half a core each:

| Run | Outcome |
|---|---|
| 38,000 buses, normal day, one job per 2 s | All 23 answered, p95 28 s |
| `torn_snapshot.toml` (6,000 buses, nodes killed), twice | All 80 answered and no violation in either; p95 25 s, then 2.6 s with the later changes |
| Burst of 90 at 38,000 buses | 55 answered within 120 s |
| Burst of 90 at 4,000 buses, three times | 87, 90 and 90 answered, p95 70, 24 and 12 s; the three others named versions without voltages |

Three full storms on a quiet machine, with the new solver but before variant screening and the fix for cycling reactive
limits, gave p95 23, 29 and 71 s on 1.4 cores. The live path was overloaded in those runs too.

The burst's effect on freshness is not established. In the only run that held its schedule, p99 rose from 433 to 756 ms,
over the limit of 25%; in the others it went from 595 ms to never shown, and fell from 4,308 to 1,049 ms.

## Queueing

Durations are heavy-tailed: the median recorded job took 0.6 CPU seconds, and the four with over 60 steps took 54% of the
total. The dispatcher counted jobs, so it queued behind a long one as readily as behind a short one; it now adds the time
that a worker has been blocked. That was not enough. Storm seed 103 has two cascades of 200 steps and one of 75, and on a
busy machine four of its 23 jobs timed out. A worker now starts a second job beside one that has run for 1.5 s.

Workers seemed to leak 1.1 to 1.9 GiB per minute. In one process, memory is level after the first job with variants
(+130 MB). But jobs ran on any thread of the default executor, and each thread's malloc arena kept a job's peak. With a
dedicated executor the storm showed 0.05 GiB per minute.

## Bursts

A burst of 90 once raised p99 freshness from 433 to 756 ms at 4,000 buses, on a busy machine. Its work falls on the API node
and on etcd, which the live path shares:

| Cause | Change |
|---|---|
| All 90 submissions ran at once on one event loop, each with four etcd operations | An API node admits one per 50 ms, people in turn |
| Each waiting job asked both workers 4 to 20 times per second | One request per second waits at the worker that has the job |
| Each waiting client caused two linearizable reads and a blob read per second | Stored requests are cached, and the client waits 5 s for a queued job |
| Each job read and decoded the same version, in 50 ms | The worker keeps the last one |

These were not measured one by one. At 40 admissions per second, a small cluster's busiest etcd member still went from 0.3 to
0.9 cores and the API node to 0.6, hence 20. One version is still delivered 50 ms late, while the 90 requests are accepted and
audited.

The first full-size run gave 518 ms against 392, all in the four seconds after the burst. It proved nothing: the
machine was busy, and in `storm.toml` one region returns and another expires in those seconds. `what_if_burst.toml` has
the same outages in both halves. On a quiet machine it gave 306 ms with the burst and 303 without, and the jobs' p95 was 28.5 s.

## Result: the 3 s target depends on the seed

With 23 jobs, p95 is the second slowest, so a storm meets the target only if it draws at most one long cascade.

| Storm, 38,000 buses | p95, s |
|---|---|
| Before the second pass, quiet machine, seeds 101 / 102 / 103 | 5.7 / 12.5 / 30.0 |
| After it, quiet machine, seed 102 | 2.95 |
| After it, busy machine, seed 103, one job at a time | Four jobs timed out |

Seed 103 cannot meet it: its two longest jobs need 8 and 9 CPU seconds without variants. A lower step limit would meet
the target, but the collapses of seed 103 come after steps 90 and 145, and it would hide them. What remains is a step
whose cost follows the disturbed region, and variants that start before the main cascade has ended.

## Against ground truth

`experiments/compare_what_if_with_truth.py`: 38,000 buses, an estimate from noisy readings, 60 jobs per row. Flows are
compared with lightsim2grid on the true grid. Ground truth has no relays, so the true cascade is this cascade on the true
grid and exact state; the table shows the effect of input errors and says nothing about the relay model.

| Error of the model's impedances | 0 | 0.2% | 2% |
|---|---|---|---|
| One outage without a trip (35 to 37 jobs): largest flow error in MW, p50 / max | 0.44 / 0.54 | 0.66 / 0.84 | 6.5 / 145 |
| One heavy branch: jobs with the same trips | 60 | 60 | 58 |
| 40 random outages: jobs with the same trips | 59 | 59 | 48 |
| ... true trips that were predicted | 441 of 442 | 441 of 441 | 432 of 446 |
| ... error of the loss in MW, p50 / max (true median 320) | 0.2 / 1.9 | 0.2 / 1.7 | 0.6 / 219 |

The 0.2% column was repeated after the second pass: the same flow errors, 60 and 58 jobs with the same trips, 440 of 440
trips predicted, and a loss error of 0.2 / 2.1 MW.

Long cascades are sensitive: solver tolerances alone moved a 90-step job between 4,019 and 4,706 MW.
