# The energization of buses without sensors, across areas (E31)

**Problem.** [The last check](late-gateways.md#the-fixes) keeps such a bus only while published positions connect it to a reading. It saw one area, and took any far bus of a tie
as support unless that was withheld. Two sensorless buses at one tie therefore supported each other. Behind a gateway that was silent across a trip, they stayed
live for up to 3.5 s, and they never expired on display.

| Option | Why not |
|---|---|
| Refuse a far bus without a reading | It withholds every idle sensorless bus beyond a border |
| One more exchange, after the labels | Exact, but every attempt would wait for the slowest worker's labels once more |
| Pass each path's age to the neighbour with the next attempt | A withdrawal circulates in a loop of such buses, and takes one attempt for each area. Past states and first versions have no earlier attempt. |
| Describe the paths before the solve, in the exchange of topology (chosen) | |

**Mechanism.** `publication/border_paths.py` joins an area's sensorless buses into *pockets*. Each tie end sends 16 bytes: its pocket, the oldest position inside it, its best
path to a reading, the oldest opening around it, and the age of its own position. Every worker then finds each pocket's best path over the whole grid. It starts only at
readings, so it needs no state, and gives the same result for any number of workers. The last check uses that age for the far bus. The display's expiry no longer
requires an old breaker in the same area.

**Limits.**

- A pocket counts as a whole. One unknown position inside it ends every path through it to another area, although a detour may exist.
- The description precedes the solve. It knows silent gateways, conclusions and the doubts of earlier versions, but a doubt that this attempt's labels raise first reaches
  other areas one version later.
- An inferred, `critical` energization has the age of the readings nearby. Under slow scans it is now withheld for the one version in which that age passes 5 s, as it already was beside an old position.

**Tests.** `tests/estimation/test_border_paths.py` runs a sensorless feeder in 1, 2, 3, 5 and 10 areas. Nine of its 25 cases fail without the change.

**Cost.** On 4,000 fully metered buses in 32 areas, with the tables in the processor's cache, describing an area takes 3 µs, and joining all 514 tie ends 2 µs.
The exchange of topology grows by 16 bytes for each tie end. Neither was measured on a cluster.
