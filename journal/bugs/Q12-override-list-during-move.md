# Q12: the list of overrides omitted those of a moving gateway

**Found by** an independent, model-run test of the core. For up to 0.1 s of each move, `GET /v1/overrides` answered 200 without a confirmed report.

**Cause.** The API node had the new model and the log nodes the old one, whose sensor keys the API node dropped as retired.

**Fix.** Every list of overrides names its caller's model, also those of writers, workers and `model apply`.

**Test.** `tests/telemetry/test_override_lists.py`. The original case had no omission in 4 moves.

**Cost.** A request that overlaps an activation can get status 503.
