# What a step's frames wait for

## Problem

A step's last flush is sent 100 ms after it. In a traced storm (`benchmarks/live_path`, 24 cores beside other load), one shard then passed these points, in ms after the step, in three typical attempts:

| Point | ms | Limit | What delayed it |
|---|---|---|---|
| The entry with the last flush reaches a follower | 109 to 112 | 102 | The writer's event loop was sending the 300 acknowledgements of an earlier entry (4 ms), or advancing its table (3 ms) |
| It is visible there | 121 | 104 | The sync took 1.5 ms. The writer reported its own behind the next acknowledgements, and the follower was fusing for up to 10 ms in one call. |
| The fourth response is built | 135 to 143 | 107 | 1.2 to 2.3 ms for each, and other work between them |

So the frames waited for event loops that were busy with work that nobody awaited.

## Changes

- **A thread writes the acknowledgements** (`ingest/background_writes.py`), in one kernel call without the GIL. The event loop waits for it before it writes to or closes one of those sockets, and finishes an
  incomplete series itself. The first form let a control message overtake an acknowledgement on a socket with unsent data, which would break TLS; a random test showed it.
- **Tables defer their advance** by up to 60 ms while a request waits or commits are expedited.
- **Fusing takes less than half the time**; see [the kernels](log-kernels.md). A response now takes 1.3 ms of CPU instead of 2.0.

One traced storm each, seed 62201, on 24 virtual cores that it nearly fills, beside other load that varied. **The differences are within what equal runs show, so no gain in freshness is claimed.**

| Acknowledgements | Writer's event loop, cores | Its round, p50 / p90, ms | An entry's oldest batch is visible after, p50 / p90, ms | The last response of a step, median ms | Freshness p50 / p99, ms |
|---|---|---|---|---|---|
| In slices of 24 while commits are expedited (`experiments/sliced_acknowledgements.patch`), with the costly tracer | 0.65 | 9.3 / 16.8 | 31 / 63 | 150 | 256 / 455 |
| At once, on the event loop | 0.63 | 16.9 / 39.8 | 41 / 104 | 164 | 351 / 763 |
| In the thread, two minutes later, and expedited 10 ms earlier | 0.48 | 9.7 / 19.2 | 34 / 74 | 156 | The run was cut off before its report |
| In the thread, **disturbed**: the host withheld 1.8 cores | 0.47 | 25.9 / 85.4 | 59 / 197 | 187 | 922 / 2,837 |

The slices only postpone the work: in their trace, the writer then sent 45 ms of acknowledgements in one piece, which delayed the next step's flushes by 18 ms. The thread was chosen because it takes a quarter of
the load off the event loop. It saves no CPU, and can help only where a core is free. The earlier start was not adopted, since its effect was not separated.

**The tracer was part of the problem.** It looped over every batch of every entry, twice on each replica: 0.65 cores of the log nodes, and about 2 ms for each entry on the path that it measured. It now takes about 0.25 cores. Earlier traced figures include it.

## What stands in the way

- Even at a load of 0.48 a round takes 10 ms: 300 reads, their validation and packing, and the wait for a core. The first expedited round has up to 20 ms of backlog.
- An attempt waits for the slowest of four shards. The median replica had built a step's frames at 125 to 130 ms, and the last at 150 to 156.
