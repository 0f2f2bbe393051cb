# E4: an error that the versions held for seconds is in past states (partly fixed)

**Found.** Random fault instances and the soak.

**Cause.** A value or position that the earlier versions share is not tested against the later ones. Near replayed
readings nothing was tested: with 10 s scans and a load step inside an outage, 2 of 1,440 states in random histories had
a false injection.

**Fix.** A position is now withheld if both later versions have the same report and refute it, or if one does and no
measured flow supports it. With slow scans and late readings, a grid within the budget is also estimated at the times of
the four versions, and tested against those estimates.

**Left.** Analog errors that the live estimator holds for seconds, and positions that it refutes over 3.6 s later. On a
grid beyond the budget, values near replayed readings are still not tested.

**Test.** tests/history/test_hindsight.py, `test_an_old_position_is_withheld_if_later_versions_refute_its_report`, and
seed 48 in tests/history/test_random_histories.py.

**Cost.** A stuck status is unknown for up to 1.2 s before its trip, or 3.6 s without a flow reading. Those states take
five estimates, and five more scans.

In 168 past states of 24 instances with outages, trips and slow scans, none had an error before or after. The share of
unknown flows rose from 0.076 to 0.078, and the CPU time from 0.11 to 0.16 s for each.

**Instance 17, which [is undecidable](../gateway-disputes.md#twins).** A gateway is offline when its region blacks out at 2.56 s. From 2.71 s it
reports zeros, which are true, and open breakers, which are not. The versions believe some of those reports for at least 5 s, and past states up
to 2.70 s do not have them, so neither later versions nor earlier frames refute them. No reading tells them from openings after the blackout.
Estimating the whole grid [after every change](E14-late-readings-beyond-budget.md) left the same 3 errors in 1,060 past states of 265 instances.

**Since 0.5.0,** see the [final checks](../final-checks.md). Their tests replace the expected failures that are named here, except those of E1 and of coverage.

## Two exemptions that let one estimate decide

Both were found in replays of 400 instances from seed 1320000, and neither error was in a live version. `tests/history/test_single_estimates.py` has them.

| Seed | Error | Cause | Fix |
|---|---|---|---|
| 1320069 | A voltage 11 sigma off | Two sensors of one noisy gateway agreed, so the value counted as checked, and was not tested against the versions | A value that equals its own reading is tested |
| 1320148 | A closed breaker was `inferred` open | Near late readings nothing is tested, and one estimate put a hidden opening on the wrong branch | A position that contradicts its report is always tested |

A trip with stuck statuses during an outage is now unknown in past states, unless the next version shows it too.
