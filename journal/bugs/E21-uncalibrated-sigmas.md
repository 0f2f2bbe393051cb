# E21: sigmas are not calibrated (partly fixed)

**Found by** the benchmarks' shares of values within one and three sigmas.

**Showed.** `python -m benchmarks.outside --first-seed 100 --count 12` had 94.0% within three sigmas for `oscillating_load`, and 98.6% for
`lines_10_percent`, where 99% are promised. 56 generated instances with bursts of noise have 85% within one sigma.

**Cause,** for the oscillation. The lag term ignores changes over 3 sensor sigmas, because sensors report those at once. Under an
oscillation, some such reports are always in transit. The lines are [E9](E9-errors-of-all-lines.md).

**Attempt.** A value whose large changes had recurred for 2.5 s gained their recent peak as a sigma, until they paused for 0.8 s (`measurements/lag.py`).

| Within three sigma, seed | 100 | 101 | 102 | 103 | 104 |
|---|---|---|---|---|---|
| Without | 95.2% | 98.7% | 98.5% | 83.8% | 90.0% |
| A first attempt, without angles | 98.6% | 99.4% | 99.9% | 88.8% | 94.4% |
| The second | 99.0% | 99.4% | 100% | 97.1% | 99.1% |

It was undone, because it made what-ifs wrong ([X71 and X72](X71-X72-fluctuating-injections.md)).

**Left.** The oscillation. The table's one sample is a version just after a swing, before any report of it. Over all 62 versions of seeds 100, 103 and 104,
99.5, 98.9 and 98.6% of the values are within three sigma, and in some versions only 87%. Angles miss most often (5%). No sigma for one version can cover a swing that nothing has reported yet,
so a fix must widen all of them. The wide sigmas near a rejected sensor are the
[protection levels](../protection-levels.md), without which 18 of 260 instances had a lasting false value, for 3.

**Tests.** `tests/estimation/test_sigma_coverage.py`; open: `tests/known_bugs/test_field_faults.py` and `test_strict_checks.py`.
