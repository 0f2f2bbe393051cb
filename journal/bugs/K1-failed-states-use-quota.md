# K1: failed past states used up the quota

**Found.** An independent, model-run test of the clients. Retries during a shard outage exhausted the person's 500 new
states.

**Cause.** The token was taken before the computation, and never returned.

**Fix.** A state that fails returns its token.

**Test.** tests/history/test_states.py, `test_retries_during_a_shard_outage_do_not_use_the_quota_of_new_states`.

**Cost.** None.
