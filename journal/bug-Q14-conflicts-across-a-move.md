# Q14: conflicts of a moved gateway were not reported

**Found by** an independent, model-run test of the core. `/v1/readings` listed two values of one identity without `is_conflict`.

**Cause.** A moved gateway has a new key, and each shard compared only the values of one key.

**Fix.** The API node compares the values under all of the gateway's keys, also across the ends of a page.

**Test.** `test_a_reading_that_a_moved_gateway_sends_again_counts_once`.

**Cost.** One more request for each page, but the last, of a moved gateway.

**Remains.** The old shard acknowledges readings for about 0.3 s after the activation's as-of time. Past states of that time read only the new key, so they
trust a second value: `tests/known_bugs/test_moved_gateways.py`. A copy to the new key cannot precede the acknowledgement, because the change may
be abandoned, and a later copy needs durable progress. Neither that nor a past frame from two shards was built.
