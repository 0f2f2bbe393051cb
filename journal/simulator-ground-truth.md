# Ground truth: a precomputed table that every machine derives from the seed

## Problem

Freshness needs at least 2,000 steps in 45 s at 38,000 buses, and accuracy needs truth at any as-of time. Gateways and
checkers run on up to 1,000 machines that must agree on that truth, and none may send it to the cluster. One AC power
flow takes about 0.3 s, so two per second cannot be solved beside the traffic on a one-core machine.

## Options

| Option | Numbers | Outcome |
|---|---|---|
| Solve during the run | 0.6 cores for each simulator process, in pauses of 0.3 s | Rejected: it cannot hold a schedule |
| Store complex voltages, and derive flows in each process | 0.6 MB per flow (calculated) | Rejected: late readings need up to 10 s of earlier flows, so each process would keep its own decoded copy; coupler flows do not follow from voltages; complex64 loses about 0.1 MW at a reactance of 1e-4 per unit |
| One float32 row of every measurable quantity per flow, memory-mapped | 2.4 MB per flow | Chosen |

A sensor is then a column number. Every corruption has the form `gain * truth[row, column] + bias`: a miswired sensor
reads another column, a stuck one a fixed row, and a wrong status is `3 - position`. One kernel path serves them all,
and exception reports follow from comparing two rows.

Measured on a shared 32-core machine that was running other work:

| Run | Flows | Time | Table |
|---|---|---|---|
| Storm, 51 s, 8 processes | 98 | 15 s, after 9 s for the grid | 235 MB |
| The same, 8 threads | 98 | 8 s | 235 MB |
| Storm, 306 s, one core, profiled | 609 | 196 s, 81% of it in lightsim2grid | 1.5 GB; peak resident 1.7 GiB, mostly the mapped file |

Each machine of a large run therefore spends about three minutes on preparation. Copying the table would take 27 s
per machine at 55 MB/s, but 1 TB in all for 700 machines; that was not tried.

## Plan first, then solve

Events are planned from topology alone, and each row is solved from the base case instead of from the previous row.
A chained warm start would probably save an iteration, but would make the last bits depend on how rows are divided
among threads. A test requires identical tables for different thread counts.

The first version used a process pool. Its workers import the caller's main module, so a script without a `__main__`
guard deadlocked on the cache's lock and blocked every other user of that entry. lightsim2grid releases the GIL, so
threads replaced the pool: 16 flows took 1.3 s on eight threads and 4.7 s on one.

A planned change can have no solution. Rows that fail withdraw the trips that began in them, then the load changes,
and only the affected rows are solved again. In the 609-flow storm no row failed. Islands and blackouts try random
regions until one has a solution.

Every change is undone after about 5 s. That keeps the grid near its base case for any duration, and makes two steps
of one change: 1,324 load changes and 73 trips gave 2,178 load steps and 203 breaker steps in the storm (seed 1).

## Which changes are steps

Steps are derived from the solved table, not from the plan, because a trip can de-energize a bus whose load changes in
the same second. A step needs a steady value for 1 s before it, since otherwise a client may still show the "new"
value and the timer would stop at zero; and for 2 s after it, so that a slow system can still show it.

Load steps are restricted to buses with an injection sensor, because "20 sigma" is otherwise undefined. The freshness
of purely inferred injections is therefore not measured.

Wrong first version: the breakers that cut off an island counted as steps. In `islanding.toml` they were about 600 of
802 breaker steps, at only six instants, and so would have decided the breaker percentile. They are now excluded.

## A consequence for accuracy

A flow moves many sensors by less than 3 sigma, and those keep their old reading for up to 2 s. The errors are small
(1.02 to 1.05 sigma RMS) but coherent, so redundancy does not average them out: 0.15 s after a flow, a plain WLS on
the newest readings had only 22% of angles and 88% of active flows within three of its own sigmas. This follows from
the exception threshold of the workload, and the simulator was not changed to hide it.
