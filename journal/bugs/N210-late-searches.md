# N210, E29: a late search left false values

**Found** by model-run tests on overloaded cores (false values for up to 6.7 s), and then in replays with less time for searches: of 400 instances,
3 failed with the usual budget, 16 with 5% of it and 48 with none.

**Cause.** Rightness depended on a search ending in time.

- Only the buses next to a residual were withheld, and only while it showed. The error is often elsewhere, and a pocket removes the residual.
- The rule that a change keeps a wide sigma while a search is pending knew only the area's own request, and lapsed for the attempt in which a search ended.
  It also helps for only 5 s, and not for a first value.
- A gateway that had shown its failure stayed in use until a conclusion distrusted it.
- A routine refresh could wait for ever, although the readings that its conclusion discards leave no residual.

**Fix** (`publication/overdue_searches.py`). Each bus has the time up to which its readings needed no search, or have had it. Sigmas cover the values of that time,
which is enough for about 4 s. Near a conflict that has waited 0.75 s, a bus without such a value is withheld, and the distance grows with the wait.
After 5 s it is the whole area. The distance crosses borders in four unused bits of a tie end's record, which release 0.5.0 neither sets nor reads.
[The manual](../../docs/labels.md#late-searches) has the rules.

**Tests.** `tests/estimation/test_late_searches.py` and `test_slow_versions.py`. The replays have the option `--search-budget`.

## What was tried

"Failing" is of the 50 instances from seed 1310000 that failed on 0.5.0 with less than the usual budget, run with none. The other columns are the unknown values in replays of an eighth
of `field_storm.toml` on one worker (seed 1; 0.42 search steps per ms, or 0.6 where marked), and of the first 16 s of `field_pegase.toml` (seed 7; 1.7 steps per ms).

| Rule | Failing | `field_storm`, % | `field_pegase`, % |
|---|---|---|---|
| Release 0.5.0 | 48 | 5.9 | 4.9 |
| Withhold 2 branches around every conflict after 0.75 s, and one more every 0.5 s; steps after 2.75 s; the area after 4 s | 1 | 45.5 | 7.4 |
| The same without the steps and the whole area | 3 | 38.4 | |
| The same with 1 branch, one more every 1.5 s, and only the larger residuals | 13 | 14.1 | |
| **Only buses without a recent cleared value, from 4 branches on** | 1 | 13.4 (0.6) | 5.9 |
| The same, and all buses within 2 branches | | 18.3 (0.6) | 9.6 |

- The last row changed nothing in 400 other instances without searches: neither it nor the chosen rule had a lasting live error. It is kept only for versions over 0.75 s apart, where
  the first wrong one already lasts too long.
- **A better order of searches would not help `field_storm`.** Each area there is searched about every 3.5 s, and 64% of the searches are urgent, so it needs more throughput.
- Seed 1310123 still has a false value for 1.06 s without searches. It is far from any residual, and the cleared value is wrong too.
- **A smaller distance for residuals under 12 sigma,** two branches, took an eighth of `field_storm` from 19.9 to 14.6% unknown (seed 2), and changed none of the 50 instances. But seed 1200026
  then had a false flow for 2.65 s, so it was dropped. Not counting the pockets that a search has already left gained nothing there: 19.8%.

## Results

The instances from seed 2000000 had not been traced. An instance fails with a lasting wrong answer, an error in a past state, or a violation of the labels. These runs have the other fixes of
[E50](E50-one-search-decides.md) too, and the first form of [X502](X502-frozen-gateway-with-slow-scans.md)'s.

| Search budget | Instances | Failing | Of those, hold with the usual budget | Mean coverage, % | CPU for each, s |
|---|---|---|---|---|---|
| Usual, release 0.5.0 | 2,000 | 20 | | 97.51 | 2.43 |
| Usual | 2,000 | 19 | | 97.35 | 2.30 |
| 5% | The first 1,000 | 5 | 1 | 86.1 | 1.67 |
| None | The first 1,000 | 1 | 1 | 22.6 | 1.41 |

Release 0.5.0 was run with less only on the 400 instances above, where at least 13 and 45 failed only for that reason, at coverages of 96.3 and 91.2%. CPU times on the busy machine vary by more than these differ.
The two that still depend on the budget were then traced: 2000391 is 7 sigma off for 1.6 s beside a stuck tap (`tests/known_bugs/test_late_evidence.py`), and 2000789 for 1.07 s just after a start with wrong impedances.

**With the usual budget nothing improved measurably.** Of the 19, 8 have a twin without a fault, and 11 do not. Twins that keep a second fault are not computed.
With every fix, 2,000 further unused instances from seed 2002000 had 40 failing before the checker's exemptions, 13 after them, and 9 without a twin, at a mean coverage of 97.41%.
Release 0.5.0 was not run on those.

| Replay | Wrong answers, before and after | Unknown values, % |
|---|---|---|
| N210's small scenario, unused seeds 100 to 129 | Runs with a violation: 2 and 1. Versions with a false value: 5 and 2. | 18.9 and 28.0 |
| An eighth of `storm.toml`, seed 3, 22 s, 0.24 steps per ms | None | 1.10 and 1.10 |
| `field_pegase.toml`, seed 7, 16 s, 1.7 steps per ms | None | 4.9 and 5.7 |
| `field_storm.toml`, seed 5102, 2.4 steps per ms before and 3.6 after | 15 and 8 violations | **4.8 and 25.9** |

So a grid whose searches are always seconds late loses much of its coverage, and only faster searches can return it. Nothing here ran on a cluster with overloaded cores.
