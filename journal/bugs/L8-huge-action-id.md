# L8: an action ID beyond 64 bits gave status 500

**Found by** an independent, model-run test of the API's limits.

**Cause.** `Action.id` had no bounds, and the message to the worker is MessagePack.

**Fix.** The request's schema bounds it, so the answer is 400.

**Test.** `test_bad_requests_are_named` in tests/whatif/test_jobs.py.

**Cost.** None.
