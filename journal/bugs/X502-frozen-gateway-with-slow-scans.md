# X502: a line that tripped behind a frozen gateway stayed closed (partly fixed)

**Found** by an independent, model-run test at full size: `field_storm.toml --seed 5102` had about 50 violations, with a breaker wrong for 9 s.
A replay on one worker (`--readings-per-s 1500000`) shows the same breaker, and 46 violations.

With scans of 9 to 10 s, a frozen gateway repeats nothing for the first 10 s. Until then only a [dispute](../gateway-disputes.md) can distrust it.

| Cause | Fix |
|---|---|
| A scan's large step counted as a sign of life at the time of the scan. But the first scan after a freeze still shows every change from before it, so earlier events cleared the gateway. | The step dates from the first comparable one nearby since the previous scan |
| A dispute needs a second search, 0.75 or 2.35 s after the first. In the storm that came 3.5 s later. | A late search adds its own wait to the fault's age |
| Once the repeats showed, the gateway stayed in use for the seconds until a search | [It is withheld](N210-late-searches.md) |

**Test.** `tests/estimation/test_frozen_scans.py`.

| Replays of frozen trips under such scans | Violations, before and after | Unknown values, % |
|---|---|---|
| 1,200 buses, 12 trips, seeds 5140 to 5142: the first fix alone. Seed 5142 was traced. | 6, 17, 42 and 0, 3, 15 | 4.0 and 5.0 |
| An eighth of `field_storm.toml`, seed 1: the second fix alone | 0 and 0 | 13.6 and 15.8 |
