# Q45: an API node that was cut off counted as healthy

**Found by** an independent, model-run test of the core.

**Symptom.** The only API node answered 503, without its link to the store or to the log, and `cluster status` exited with 0.

**Cause.** The command checked its own links, and an API node's readiness is set once.

**Fix.** Each API node reads the head and calls every shard when the command asks. This is part of the check of publication, not of a
node's health, because a rolling restart waits for that, and must be able to restart two API nodes that both have the problem.

**Test.** `test_an_api_node_that_is_cut_off_is_a_problem`.

**Cost.** `cluster status` takes up to 4 s longer while an API node is paused.
