# X502: a line that tripped behind a frozen gateway stayed closed (partly fixed)

**Found** by an independent, model-run test at full size: `field_storm.toml --seed 5102` had about 50 violations, with a breaker wrong for 9 s.
A replay on one worker (`--readings-per-s 1500000`) shows the same breaker, and 46 violations.

With scans of 9 to 10 s, a frozen gateway repeats nothing for the first 10 s. Until then only a [dispute](../gateway-disputes.md) can distrust it.

| Cause | Fix |
|---|---|
| A scan's large step counted as a sign of life at the time of the scan. But the first scan after a freeze still shows every change from before it, so earlier events cleared the gateway. | The step dates from the first comparable one nearby since the previous scan. It still ends a dispute if that one is at most 2.35 s older than the fault. |
| A dispute needs a second search, 0.75 or 2.35 s after the first. In the storm that came 3.5 s later. | A late search adds its own wait to the fault's age |
| Once the repeats showed, the gateway stayed in use for the seconds until a search | [It is withheld](N210-late-searches.md) |

**Test.** `tests/estimation/test_frozen_scans.py`.

| Replays of frozen trips under such scans | Violations, before and after | Unknown values, % |
|---|---|---|
| 1,200 buses, 12 trips, seeds 5140 to 5142, of which the last was traced: the first fix alone | 6, 17, 42 and 6, 0, 29 | 4.0 and 4.6 |
| The same without its exception for ending a dispute | 0, 3, 15 after | 5.0 after |
| The same with that exception for starting one too | 7, 0, 29 after | 3.9 after |
| 240 buses, 3 trips, ten of the seeds 1 to 11: release 0.5.0 and all fixes | 29 in 5 runs, and 14 in 2 | 4.0 and 4.9 |
| `field_storm.toml --seed 5102`, versions 0.4 s apart: 0.5.0 with 2.4 search steps per ms, and all fixes but that exception with 3.6 | 15 and 8; the breaker is wrong for 7.6 s and under 5 s | |
| An eighth of `field_storm.toml`, seed 1: the second fix alone | 0 and 0 | 13.6 and 15.8 |

The form without the exception is safer, but it keeps disputing the innocent neighbours whose scans show the trip. It cost instances with scans 1.2 points of coverage, and
took seed 6 of `test_strict_checks.py` from 0.972 to 0.946, below that test's limit. Exceptions of 0.34 and 0.75 s did the same to that seed. The small runs' seeds served to choose among these forms.

**A regression (E674).** The first fix took instance 10038 of `tests/simulator/test_replay.py` from 407 to 377 of 414 values. The search rightly blamed the frozen gateway. A healthy neighbour's scans
showed the trip, but were dated back to it, so a later step nearby counted as a change that the neighbour had missed, and it was disputed too.
Now a failure of gateways that have shown no change since 2.35 s before its onset does not dispute a gateway that has shown one. The instance has 407 again.
Seeds 1 to 11 of the small runs have the same violations with and without this rule (14 in 2 runs). Of 200 unused instances with `frozen_with_noise` from seed 3000000, none changed in its wrong answers;
8 gained coverage and 2 lost some, the worse from 0.964 to 0.924 (seed 3000158, not traced). The runs of 1,200 buses and the storm were not repeated.

**Still open.** The original case of 1,200 buses (seed 5140) still has 6 violations on a cluster, among them a line of 1.3 MW inside a frozen gateway that is closed for 5.4 s. In the storm, that line's flow is still false for up to 3.4 s. Its searches conclude only that the grid has changed, so there is no fault to dispute.
In seed 5 of the small runs (`tests/known_bugs/test_late_evidence.py`), both ends of the line are at the frozen gateway, and its neighbour is disputed too, so no lasting fault is found beside it.
Nothing distrusts the gateway until its scans repeat. A smaller share of repeats than a quarter would gain about 2 s, but a few constant sensors could then fail a healthy gateway; it was not tried.
