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

Measured on a busy shared machine, 38,000 buses, 40 random outages per job, which gives 2 to 17 steps and 3 to 27 power
flows (reactive limits add some).

| Option | Per power flow | Note |
|---|---|---|
| lightsim2grid Newton with KLU | 0.31 to 0.38 s | Analysis 0.065, factorization 0.116, two refactorizations 0.121; the Python entry point repeats the analysis on every call |
| Its chord policy | 0.26 s | 5 iterations instead of 3 |
| One SuperLU factor per job with Anderson acceleration | 0.23 s | Expected 0.06 s. It needs 14.5 iterations, not 8, and one substitution takes 8 ms, not 5 |
| DC | 0.1 s | Lost 162 MW in a job of this kind |
