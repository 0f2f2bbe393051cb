# Z21: a lost unit behind a coupler kept a reactive flow

**Found by** an independent, model-run test of what-ifs. Units on coupled busbars supplied 59 and 5 Mvar. Without the second, its empty busbar
drew 27 Mvar; without the first, the coupler had 79% instead of 108%.

**Cause.** The base case shared the Q of coupled buses by reactive range. The difference from the version became the coupler's offset, and stayed.

**Fix.** Each bus keeps its published Q, and only a change is shared by range. If the Q of one of those buses is unknown, all of it is.

**Test.** tests/whatif/test_unit_outputs.py, `test_units_of_coupled_buses_start_from_their_published_reactive_power`.

**Cost.** Not measured.
