# C8, G11: concurrent overrides with `replaces` both succeeded

**Found.** Independent, model-run tests of the core and of the clients. Both got status 200 in up to 18 of 20 trials. By
reading: a withdrawal that was dated before the override in force got status 200 and had no effect.

**Cause.** The API node listed and then appended, and nothing ordered two writers.

**Fix.** A writer puts its record into the target's metadata key by compare-and-swap, after appending its predecessor
and listing. A predecessor is completed only for 20 s, so that a failed request does not take effect hours later. A
write that is dated before the newest one is refused, unless it repeats an earlier request. The keys hold nothing that
the log lacks once it is acknowledged, so no restore needs them.

**Test.** tests/rollout/test_overrides.py. Both reproductions now show 0 double acceptances.

**Cost.** Overrides cannot be written without the metadata store, and each takes several requests to it. One small key
remains for each target that has had an override. API nodes of 0.3.0 take no part in the order. Latency was not
measured.
