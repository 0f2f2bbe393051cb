# Z40: angles stay unknown for up to 10 s after a gateway starts

**Found by** an independent, model-run test of exports. On pandapower's CIGRE LV network, with every line and transformer metered, the angles
behind three unmetered couplers were unknown 4 s after the start. `gridtwin estimate` determines them, and so does a version 10 s later.

**Cause.** `relax_returning_gateways` removes the equations of a returning gateway's unmetered branches, but does not set `_changed_at_us`.
The retry interval is therefore the steady 10 s instead of 1 s. In a trace, the couplers were relaxed for 5.9 s with all readings present.

**Wrong guess.** The conditioning of a low-voltage grid.

**Open.** Setting that time is the likely fix. Its effect on the estimator's scenarios has not been measured.

**Test.** tests/known_bugs/test_returning_gateways.py.
