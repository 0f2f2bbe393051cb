# Q13: disputed crew reports slowed every version

**Found by** an independent, model-run test of the core. With 1.4 million sensors, after a model change, 60 disputes raised the p99 age from 0.86 to 5.3 s.

**Cause.** Each second, a worker built the model's point catalog and listed the shard's overrides once for each dispute.

**Fix.** It keeps one catalog for each model, and the disputes of a version share a request.

**Test.** `tests/telemetry/test_override_lists.py`. One rerun of the original case gave 0.88 s without disputes, and 0.67 s with 60.

**Cost.** A worker that has seen a contradiction keeps the catalog in memory.
