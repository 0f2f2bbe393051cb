# Partitioning and the merge tree

**Problem.** The estimator needs areas of similar size and a merge tree whose separators are small: in the exchange
prototype the merges cost more than all areas together. A gateway and a substation must each lie in one area.

**Options.**

| Option | Result |
|---|---|
| One k-way METIS partition, then bisection of the area graph (the prototype) | 3,143 ties for 300 areas on a 38,199-bus part of ACTIVSg70k. The top separators must follow area borders that were chosen without them in mind. |
| Recursive bisection of the contracted bus graph (chosen) | The recursion is the merge tree, and each separator is minimized directly. On the 38,000-bus synthetic grid with 6,000 gateways: 2,911 ties, 58 of them at the root, 109 to 147 buses per area. |

The two rows are on different grids, so they show that the synthetic grid is about as hard as the public one, not that
one method cuts less. They were not compared on one grid.

Substations, gateways and branches below 2e-4 per unit are contracted first. The limit started at 1e-4, where the
prototype lost accuracy, and was raised to the limit at which the estimator models a branch by flow variables.
Each bisection takes the best of 8 METIS trials with a fixed seed, and then moves small disconnected fragments to the
other side. If a side has fewer vertices than parts, the part counts shift, so no area is ever empty.

Sensor placement uses the same function for gateways. A purely geographic grouping was rejected on paper: a gateway whose
substations are close but not connected contracts distant vertices and enlarges every separator above it.

**Cost**, on a busy shared machine, one core:

| Buses, sensors, gateways | `create_sensors` | `build_system` |
|---|---|---|
| 38,000, 1.4M, 6,000 | 2.5 s (3.8 s under the profiler) | 0.7 to 0.9 s (1.2 s under the profiler) |
| 380,000, 14M, 60,000 | 52 s under the profiler | 13.5 s under the profiler |

Saving the 70,000-bus system with 1.4M sensors took 0.17 s, and verifying and mapping it 0.09 s. The mapping is
copy-on-write because Numba compiles a second variant of every kernel for read-only arrays.
