# U9: a live trend was up to 30 s old

**Found by** an independent, model-run test of the console in a browser. It ended on closed, observed for 24 s while the breaker was open.

**Cause.** The trend was fetched every 30 s.

**Fix.** It continues with the versions that the page has displayed since, and ends at the one on the screen.

**Rejected or failed.** Polling faster would load the history nodes, and still lag.

**Test.** `test_live_trend_ends_at_the_displayed_version` in tests/console/test_truthfulness.py.

**Cost.** None known.
