# U6: shed load had no location

**Found by** an independent, model-run test of the console in a browser. 187 MW were lost with no bus marked. A cap of 1,000 flows read as
their total, and assumptions were only counted.

**Cause.** The result had neither the buses nor the count, and the page ignored the `assumed_*` lists.

**Fix.** Steps have `shed_bus_ids`, for the first shedding at each bus, and results `flow_change_count`. The map, a list and the inspector
show those buses. Every assumed input is listed.

**Test.** `test_what_if_locates_shed_load_and_counts_every_changed_flow` in tests/console/test_truthfulness.py.

**Cost.** A result grows by at most one ID for each bus.
