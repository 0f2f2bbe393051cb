# E6: Unreported events under slow scans

Partly fixed. **Found by** the generated instances.

| Seed | Cause | Fix |
|---|---|---|
| 200535: 94 ± 20 Mvar for -29 | An unreported shunt step fitted as a change of the load. The sigma of an injection covered its shunt only without a reading, not with a discounted one. | It covers the share that the flows decide (`explanations/protection.py`). |
| 201052, while tracing it | A step's interval was clipped to 13 s before the present. Its event fell out of it, and the same event was fitted again, up to four times. | The interval is clipped relative to its own end (`explanations/verdicts.py`). |

**Wrong guess.** The repeated events did not cause the false value of 201052, which remains.

**Tests.** `tests/estimation/test_unreported_trips.py` and `test_alignment.py`.

**Cost.** A wider sigma for a discounted reactive injection at a bus with a shunt, near a disturbance.

## Two changes in one scan interval

**Cause.** Only locations that move the largest step were candidates. In 350112 that step had another cause, and a wrong location explained
all steps together: -128 ± 2 MW for -157, for 1.6 s.

**Attempt.** An event that explains at most eight other steps is fitted again without its largest, and five sigmas cover that fit (`alignment/events.py`).
350112 has no false value, and 201052 one of 0.6 s. It was undone with [that of E1](E1-value-far-from-critical-reading.md).

**Measurement.** 180 instances: 26 that had failed at some time, 84 with one fault and slow scans from seed 440000, and 70 unrestricted from 441000.

| | Lasting false value, or false past state | False values | Coverage | Good sensors rejected | CPU-seconds |
|---|---|---|---|---|---|
| Before | 8 | 989 | 0.9836 | 240 | 1,449 |
| With the fixes of E9, E10, E12, E15, E16, E21 and H9 | 7 | 958 | 0.9835 | 220 | 1,460 |
| With this attempt and the first of E1 too | 4 | 839 | 0.9840 | 221 | 1,472 |

In the last row, the four mended instances were used in development. Of the 154 new ones the same two fail, and 441025 (a stuck capacitor in bursts of noise)
has its false value for 1.8 s instead of 1.3 s. The coverage of single instances moves by -0.045 to +0.101, so its mean differs by chance.

## Each attempt alone

Both attempts were written again from these descriptions, and measured separately with `python -m benchmarks.replay.instances --count 152 --first-seed 450100
--timings scan,mixed --networks case_RTS_GMLC,case89pegase,case60nordic,case85,case141,case57,case118,case39`.

| | False value of its own seed | Instances with a wrong answer | False values | Coverage | Regressions |
|---|---|---|---|---|---|
| Before | | 2 | 612 | 0.9664 | |
| The fit without the largest step | 350112: 0.5 s | 2 | 632 | 0.9671 | 450185 falls under a coverage of 0.95; 450212 has 52 false values for 31 |
| The same, only if it fits the other readings better | 350112: 0.5 s | 2 | 620 | 0.9672 | 450109 has a coverage of 0.85 for 0.91; 450212 has 43 false values |
| The second attempt of E1 | 300050: 0.4 s | 3 | 681 | 0.9649 | 450201 fails the state check; 450103 has a coverage of 0.80 for 0.94 |

None was kept: each mends only the seed that it was written for, and makes others worse. The first two leave 201052 at 1.0 s.

## Still open

In 200916 and 201563 a load has stepped over 5 s ago, and its meter has not been scanned since. Newer readings show that by under 4 sigma in
200916, and none nearby is newer in 201563.

No fix exists for the general case. Let every sensor that a load moves be scanned at 0 s and 10 s. In one state the load is constant; in the other it is
20 MW higher from 1 s to 9 s. All readings are equal, for ever, but the true values of the 5 s before 8 s differ by 20 MW. That holds for past states too.
Only withholding or widening every reading over 5 s old would be right in both.

**Since 0.5.0,** see the [final checks](../final-checks.md). Their tests replace the expected failures that are named here, except those of E1 and of coverage.
