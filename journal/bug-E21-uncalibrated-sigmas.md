# E21: sigmas are not calibrated (open)

**Found by** the benchmarks' shares of values within one and three sigmas.

**State.** `python -m benchmarks.outside --first-seed 100 --count 12` has 94.0% within three sigmas for `oscillating_load`, and 98.6% for
`lines_10_percent`, where 99% are promised. 56 generated instances with bursts of noise have 85% within one sigma.

**Tried.** Only this measurement. The lag term's gains are [fitted](sigma-calibration.md), and were not fitted again.

**Test.** `tests/known_bugs/test_field_faults.py`.
