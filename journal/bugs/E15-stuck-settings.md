# E15: stuck settings (partly fixed)

**Found by** `experiments/measure_settings.py` and the generated instances.

**Taps lacked the flag `critical`.** Nothing computed whether a reading checks a tap. `solver/taps.py` now computes the residual that an
error of 5% would leave, once a second, and a tap is flagged if that would start no search. A transformer between two areas is not
tested, because half of its readings are in the other area.

**Undecidable.** A transformer feeds a bus without a voltage sensor or a loop. A ratio of 1.00, and one of 1.05 with a voltage that is 5%
lower behind it, give the same powers within their noise.

**Left.** Seeds 200067 and 201130 pass after other fixes. The rest are not errors of the setting:

| Seed | Shows | Diagnosis |
|---|---|---|
| 201052 | -70 ± 2 MW for -56, 1.0 s | A load changed between scans that are 8.4 s apart (E6). |
| 201095 | -78 ± 2 MW for -93, 1.7 s | An unmetered injection after a generator's trip. Half of its information is one reading without a residual, so no search starts. It passes after other fixes. |
| 201142 | 6 good sensors rejected, limit 2 | A load changed, and a new scan was blamed against an older one. Fixed with [H9](H9-past-state-rejects-correct-statuses.md). |

**Tests.** `tests/estimation/test_unusable_settings.py` and `test_staggered_scans.py`.

**Cost.** One solve of its area for each monitored tap in each second. A live flag can be 1 s old.
