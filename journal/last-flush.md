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

- **Acknowledgements yield** while commits are expedited (`ingest/acknowledgements.py`): none is sent during a round of reading, and only 24 in a pass of the event loop. None waits more than 25 ms.
  At other times they leave at once, since the slices cost CPU. A thread was rejected on paper: a partial write would have to be ordered with the event loop's own, and a descriptor can be reused.
- **Tables defer their advance** by up to 60 ms while a request waits or commits are expedited.
- **Fusing takes less than half the time**; see [the kernels](log-kernels.md).
