# U16: search results covered a breaker

**Found by** an independent, model-run test of the console in a browser. They stayed open after the focus had left.

**Cause.** They depended only on the query.

**Fix.** They are shown while the search has the focus.

**Test.** `test_search_results_close_when_the_focus_leaves` in tests/console/test_truthfulness.py.

**Cost.** None known.
