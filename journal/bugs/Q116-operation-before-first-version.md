# Q116: an operation before a crew report's first version only disputed the report

**Found** by a restored test of release 0.4.0. Suppressing the sensor then revived the report, although the breaker had operated.

**Cause.** A report's first summary started at its own time, so the state lacked the agreeing status from before it, and saw no change.

**Fix.** If the first frame has a differing status from after the report, the first summary starts 16 s earlier. Starting there always would make every
report wait for a scan of that much log. A report with such a status is disputed anyway, unless its sensor is suppressed.

**Tests.** The last two of `tests/telemetry/test_crew_report_rules.py`.

**Cost.** A report against a suppressed sensor that repeats its wrong status before the first version waits for that scan. This was not measured.

**Left.** If the newest status in that first frame is void, an operation before it still only disputes the report.
