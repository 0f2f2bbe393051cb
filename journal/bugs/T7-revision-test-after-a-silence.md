# T7: a console test failed when it ran within seconds of a silence

**Found** by the project's CI, in one of two full runs: `test_an_operation_after_the_shown_version_is_no_revision_of_it` listed eight breakers of four lines as
"was shown as CLOSED, unknown". The test of U508 forbade any listed position.

**Cause.** The test was wrong. An earlier test of the module silences all gateways. A [past state](../past-states.md) treats a position that a version up to 3.6 s earlier
lacked as new, and withholds it until a measured flow or 1.8 s of later versions confirm it. The four lines have no such flow, and the test asks about 1 s later.

A loop of trips through the API showed it in 56 of 74 trials after a silence, and in 16 of 88 others, mostly just after a reclosing. In a second loop, all 46 withheld
breakers of six trials had been unknown or open in those earlier versions, and none was withheld when asked again 4.5 s later.

**Fix.** The test forbids any listed `OPEN`, which is U508, and now also requires the comparison's time to be that of the shown version. It still fails with the console of 0.5.0.
Waiting for 3.6 s without an unknown value was rejected: on busy cores any version may withhold one.
