# Z40: angles stay unknown for up to 10 s after a gateway starts

**Found by** an independent, model-run test of exports. On pandapower's CIGRE LV network, with every line and transformer metered, the angles
behind three unmetered couplers were unknown 4 s after the start. `gridtwin estimate` determines them, and so does a version 10 s later.

**Cause.** `relax_returning_gateways` removed the equations of a returning gateway's unmetered branches, but did not set `_changed_at_us`.
The retry interval was therefore the steady 10 s instead of 1 s. In a trace, the couplers were relaxed for 5.9 s with all readings present.

**Wrong guess.** The conditioning of a low-voltage grid.

**Fix.** It sets that time, as every other relaxation does.

**Test.** `tests/estimation/test_returning_gateways.py`. On a cluster with that test's grid, whose last readings followed the gateway's start by 1 s,
the angle was known 2.0 s after the start instead of 9.0 s. The CIGRE network was not rerun.

**Cost.** A retry every second until 2 s after the last such relaxation. In 224 generated instances (152 from seed 450100, and 72 with outages and
restarts from 450400), no instance changed its failures or its number of false values.
