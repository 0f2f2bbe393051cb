# The synthetic grid

**Problem.** Benchmarks need a grid of any size whose AC power flow converges for every seed. The public cases come in
fixed sizes, and in the peer measurements ACTIVSg70k did not converge from a DC start.

**Options.** Cutting a public case to size (the exchange prototype) turns the cut lines into fixed injections and stops
at 70,000 buses. Random impedances with retries have no bound on their run time. The chosen generator makes the case
feasible by construction:

1. Sites form a spanning tree plus short Delaunay edges at 110 kV and at 380 kV, with radial 20 kV feeders.
2. Each plant covers the nearest load within 25%, so transfers are regional.
3. Two DC power flows reinforce every branch whose angle difference exceeds a limit.
4. An AC power flow with temporary synchronous condensers sizes the shunts. Ratings are 25 to 120% above its flows.

With one round of randomly placed condensers, the lowest voltage at 38,000 buses was 0.908 per unit, on long 110 kV spurs.
A second round at the low buses raised it to 0.946. Of 300 grids of 30 to 1,525 buses, all converged, with voltages from
0.949 to 1.056.

| Buses | Branches | Voltage, per unit | Angle spread | Median and highest loading | Time, busy shared machine |
|---|---|---|---|---|---|
| 38,000 | 51,197 | 0.946 to 1.054 | 28 degrees | 27%, 80% | 1.3 s |
| 380,000 | 511,796 | 0.953 to 1.058 | 37 degrees | 28%, 80% | 29 s |

The time is not linear: at 380,000 buses, 23 of 30 s are sparse factorizations. Every stored number is rounded, so that
last-digit differences between processors are unlikely to change the content hash.

**Solver settings that did not help.** CPU seconds for a warm start with 0.05% of the branches opened, 38,000 buses,
three runs each:

| lightsim2grid setting | Time | Iterations |
|---|---|---|
| `NR_KLU`, distributed slack (kept) | 0.22 to 0.25 | 3 |
| Single slack | 0.25 to 0.26 | 3 |
| One factorization (chord method) | 0.24 to 0.27 | 5 |
| A factorization every third iteration | 0.29 to 0.30 | 4 |
| Static pivoting | 0.30 to 0.34 | 3 |
| Minimum-fill ordering | Stopped after 10 minutes | |
