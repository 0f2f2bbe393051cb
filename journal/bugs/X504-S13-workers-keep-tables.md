# X504, S13: workers kept reduced grids and areas that they no longer used

**Found by** an independent, model-run test (X504: bad statuses and a crash took a worker to 2.3 GiB, where it stayed), and by the soak (S13).

**Cause.** Old reduced grids were freed only in idle time, the tables of every area that a worker had ever solved stayed, each area cached eight large matrix structures, freed memory stayed in the heap, and nothing limited the expanded groups.

**Fix.** Each attempt frees a part of the old grid, and the next one is built only afterwards. An area caches 2 MiB of structures. Former areas are discarded after 16 parts. A worker expands at most 12,000 nodes; splits and crew reports come first.

**Cost.** Beyond the limit, groups stay compact and partly unknown. [The figures](../node-breaker-memory.md#workers).

**Rerun.** In one run at a455a6c8 on a quiet machine, no node exceeded 2 GiB. But two versions violated P11: one bus's active power balance was off by 0.0025 pu, with about 3,690 expanded groups and a worker's crash.
That has not been traced, and is open as X750.

**Tests.** tests/topology/test_memory.py, and `test_workers_discard_the_areas_that_they_no_longer_have` in tests/versions/test_protocol_simulation.py.
