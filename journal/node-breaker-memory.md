# Memory and past states on node-breaker grids

Continues [substation-cost](substation-cost.md). All figures are for 38,000 buses (368,000 nodes), and were taken beside other load, often with a load average over 80. Times are therefore CPU times.

## What the bytes are

`storm_substations.toml` on `9e68dd53`, seed 62601, on 24 cores, which could not hold the schedule. Resident MiB, private and file-backed, during the storm:

| Process | Count | Private | Files | |
|---|---|---|---|---|
| Worker | 8 | 960 to 1,520 | 228 | The largest was ready first, solved the whole grid once, and kept its tables |
| History node | 2 | 1,340 to 1,420 | 259 | |
| What-if node; its N-1 child | 2; 2 | 820 to 1,020; 430 to 690 | 300; 287 | Together over 2 GiB |
| Log node of readings; its scanner | 12; 4 | 380 to 410; 360 | 165; 161 | |
| API node with its children | 2 | 720 to 1,030 | 450 | |
| All 34 nodes | | 30.3 GiB | | About 8 GiB of that are the same libraries and model file, counted once for each process |

One worker, by `tracemalloc` and `/proc`:

| Part | MiB before | After |
|---|---|---|
| Modules and kernels, with 105 of files | 277 | 277 |
| The model's private columns | 37 | 11 |
| Groups and switchyards, with the model's pages that they read | 254 | About 195 |
| One reduced system with its estimator | 104 | About 90 |
| 38 prepared areas with their regions; with 10% of the groups expanded | 103; 171 | The same |
| Reduced systems at a time | Any number | 2 |

Afterwards, the cases of X503 and X504 took 25.2 and 27.3 GiB in all, against 26.5 and 28.8 on 0.5.0. The storm took 29.9 with only the first changes, and was not run again. The target is 24.

## Workers

Wrong guesses: reference cycles keep an old reduced system (the collector found none after a release), and a trim after the warm-up frees something (0 MiB).

- An old variant was freed only in idle time, and after the searches. A busy worker therefore kept each one. Now every attempt frees eight areas, and no variant is built before the previous one is gone.
- A worker discards the areas that it has lost, once its 16 newest parts are all of the present generation. Before that, a new generation can give an area back without adopting it.
- A worker requests at most 12,000 expanded nodes for its own areas. A limit in the common decision would make workers of 0.5.0 and 0.6.0 disagree. Among equal needs the expanded groups stay, or a worker at the limit would rebuild for ever.
- With only those changes, the case of X504 still reached 2,105 MiB (2.32 GiB before), with about 4,000 expanded nodes for each worker. An area kept eight matrix structures, which take 0.8 MiB each with expansions instead of 0.3.
  It now keeps 2 MiB of them, and at least two. In a replay of one worker's share of that case, the structures fell from 337 to 88 MiB, and the process's growth from 910 to 490.
- A worker also frees its neighbours' prepared areas before it builds a variant, and trims the heap after one that compacts over 300 groups. With these and the limit on structures, [one run of that case](bugs/X504-S13-workers-keep-tables.md) stayed under 2 GiB.
- The heap is trimmed once a variant has lasted 20 s. Trimming after each rebuild was not built: all workers rebuild together, so the peak would stay, and each rebuild would fault its pages in again.

## History nodes

The inputs of past states were recorded from replays, and computed again in one process. The first guess, that the expanded groups take the memory, was wrong: the query of X503 expanded only 1,318 of 38,000.
It estimated the *whole grid*. The statuses of silent gateways expire before their other readings, so the base had `topology_unknown` where a bus-branch grid has `no_evidence`, and its readings passed for late ones.

| Query | Peak MiB before | After | CPU s before | After |
|---|---|---|---|---|
| 4.5 s into an outage of all gateways | 2,573 | 1,124 | 8.6 | 3.0 |
| In the storm; three times | 1,275 | 1,164 | 1.5 to 2.2 | 1.1 to 2.1 |

On a cluster, the three queries of X503 took 2.5, 4.0 and 3.2 s, and the node 1,174 MiB. That query now knows 0% of the voltages and 2% of the positions, like the live versions, instead of 3% and 14%. One of the three in the storm lost 0.1% of its values in the same way; the other two have the same bytes.

The storm's times vary more with the machine's load than with the code, and old and new did not alternate, so they show no certain gain.

A whole estimate remains necessary once the outage has been replayed. Peak MiB, with each change added to those above it:

| | Good statuses | 8% missing | All missing |
|---|---|---|---|
| At most 20,000 expanded nodes, and versions decoded by area | 1,977 | 2,532 | 2,576 |
| An area keeps one matrix structure instead of 3.7 | 1,833 | 2,231 | 2,106 |
| 4,000 nodes if the base knows under half of the grid, and else 40,000 | | 1,906 | |
| 2,500 nodes if over 15,000 buses are estimated; only the cache holds keyframes | | 1,780 | 1,810 |

The third row failed on a cluster: in the first seconds of an overloaded storm the base knew most of the grid, all of it was estimated, and the node took 3.7 GiB. The estimate's size is known only after the second scan,
so such a query now reduces its inputs twice, for 1 s more. With 8% of the statuses missing, it knows 84% of the voltages instead of 89% with 20,000 nodes.
Estimating the grid in parts would bound every size, but was not built: an excerpt has no angle reference of its own, and its edge counts as a source.

| Change | CPU ms saved for each state |
|---|---|
| Each version is decoded once, by area, and contracted in the compact form; only areas with an expansion are decoded again | None measurable, but 450 ms now overlap the scan |
| The expanded state is written into tables that are not first filled with NaN | 130 |
| The remembered injections are derived in a kernel | 90 |
| Fixed thresholds for mapping and trimming: 4 and 32 MiB, or 32 and 512 | None. The first took 3,000 to 5,700 page faults for a state, and the second as few as glibc's own, 150 to 800. Neither was kept. |

What remains of 1.4 s: decoding 0.30, contracting 0.17, the reduction 0.13, building areas 0.18, solving and searching 0.17, expanding and encoding 0.13. No line has over 11%.
Two nodes with one thread each are 70% busy at one query a second on an idle machine, and a full one gives them a fifth of a core. **Past states in the node-breaker storm therefore still miss their 2 s.**

In `field_storm.toml`, slow scans make each state read five frames instead of two, three of them for 65 to 85 areas although only 8 to 13 have late readings. That was not changed.

## What-if nodes

The N-1 child needs 570 MiB for a version with few unknown switches, and took 1,000 in the overloaded storm. A job adds 80 to 200. No plan from the element counts fits both, short of always ending the child.
The node now samples both processes every 50 ms while a job runs. Over 1,800 MiB it trims its heap, and if that does not suffice it ends the child until 2 s after the last job. It also trims 2 s after its last job.
With 30 what-ifs at once after an outage, the largest sample was 1,818 MiB, and the child was ended several times. One run with 90 peaked at 1,798 MiB.

## The live path

It still takes 1.6 to 1.7 times the CPU time of a bus-branch attempt without searches: the expansion has 7 ms of 35, the encoding 4 and the reduction of frames 2. In the storm, rebuilds have a further 14% of a worker's samples.
[Unsigned indices](../experiments/unsigned_switch_indices.patch) in the switch tables saved 10% of the expansion, 0.6 ms, and were not kept: a difference of two such indices wraps around silently.
Only areas with local indices, which survive a rebuild, would change the picture.
