# O15: newer clients failed on a 0.2.0 cluster

**Found.** An independent, model-run test of operations. The subscription example, `what-if run` and `history events`
failed, although clients are upgraded first.

**Cause.** The client sent parameters that `/v1/model` of 0.2.0 refuses, and breaker events had new fields without
defaults.

**Fix.** After that refusal the client fetches the only model and checks its hash. The fields have defaults; an empty
`earliest_time` means that the cluster gives no bound.

**Test.** tests/api/test_client_failover.py, the last two tests.

**Cost.** None.
