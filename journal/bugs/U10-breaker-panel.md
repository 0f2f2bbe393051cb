# U10: the breaker panel contradicted itself

**Found by** an independent, model-run test of the console in a browser. UNKNOWN stood beside fresh telemetry and a used reading. A new crew
report was said to be answered by an older sensor report.

**Cause.** The frame's evidence lasts 5 s, but the estimator withholds a late gateway's positions sooner. The report's text did not compare
times.

**Fix.** Such telemetry reads overdue, its reading is greyed, and a dispute is named as the reason. A report is compared only with later
versions and later sensor reports. The header still counts a gateway as silent after 5 s, as documented.

**Test.** `test_line_between_unknown_breakers_is_dashed_and_its_panel_agrees_with_itself` in tests/console/test_truthfulness.py.

**Cost.** None known.
