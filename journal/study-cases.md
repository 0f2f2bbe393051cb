# Study cases

An export had the estimate's net injections and no generators, so a planning tool could solve it but not study it. [The manual](../docs/models.md#study-cases) has the formats.

A what-if already needs a complete case, with generators, limits and an assumption for each unknown value. A study case is that base case, so a planner and a what-if start from the same numbers.

| Option for RAW and XIIDM | Result |
|---|---|
| Write them with pypowsybl | Every API node would need its runtime and about 3 s to load it, and the bytes would depend on its release |
| Write the text directly (chosen) | Bus-branch only. The tests read each format back and compare an independent power flow, pypowsybl's for RAW and XIIDM, with the estimate. |

Closed switches merge their nodes, because a planning tool's solver needs no zero impedances. A node-breaker export is not built.

From 368,000 nodes, MATPOWER takes 4.0 s of CPU time (11 MB), RAW 2.7 s (13 MB) and XIIDM 11.3 s (49 MB), in one run on a busy machine.

A branch has a normal and an emergency rating. MATPOWER's `RATE_B` or `RATE_C`, and the temporary limits of CGMES and XIIDM, give the latter. pypowsybl drops `RATEB` of a RAW file, so such a model has only normal ratings.
