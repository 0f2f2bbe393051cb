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
iterations and would still need two or three. Float32 factors are untried.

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
| Skip a variant whose first step differs only far from every pickup | Equal losses within 0.01 MW; halves 4 of 16 jobs, but saves only 8% of the mean. Chosen |
| Run the two variants in threads | Kept; it shortens the wait only where cores are free |

## Result: the 3 s target is missed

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

Long cascades are sensitive: solver tolerances alone moved a 90-step job between 4,019 and 4,706 MW.
