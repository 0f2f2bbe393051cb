# X503: one past state took a history node to 2.7 GiB

**Found by** an independent, model-run test: a query for a time 4 s into an outage of all gateways, on a node-breaker grid of 38,000 buses.

**Cause.** The base had withheld the silent gateways' buses as `topology_unknown`, and only `no_evidence` counted as having seen their last readings. So the whole grid was estimated again. Each area kept
about four matrix structures, nothing limited the expanded groups, and two decoded versions and the cached keyframes stayed beside the estimator.

**Fix.** Those readings require no estimate. A state expands at most 40,000 nodes, or 2,500 in a large estimate, which also frees the caches and keeps one structure for each area.
A group beyond the limit stays compact, and loses its statuses if a version has doubted or split it.

**Cost.** During such an outage, a past state knows no more than the live versions did. [The figures and the failed options](../node-breaker-memory.md#history-nodes).

**Tests.** `test_last_readings_of_silent_gateways_require_no_estimate` and `test_groups_beyond_the_limit_have_no_false_value` in tests/topology/test_past_states.py.
