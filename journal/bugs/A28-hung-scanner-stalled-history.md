# A28: one hung scanner stalled a shard's history for two minutes

**Found by** an independent, model-run test of the core, as a lead from reading the code.

**Symptom.** With the preferred replica's scanner stopped, two queries of a past state each had no answer within 40 s.

**Cause.** The scanner's parent answers the probes, so every scan went to that replica first, and waited 15 s for its hedge.

**Fix.** A replica whose scan is still pending when a hedged one answers is asked last for 120 s, after which a hung scanner has been replaced.
In the same case, the first query took 16.9 s and the next 0.2 s.

**Test.** `tests/history/test_hung_scanner.py`.

**Cost.** After a scan that is merely slow, the shard's queries can use a replica with colder caches for that time.

**Closed in 0.5.0** by [the job runner](../job-runner.md), which replaces a hung child after 3 s.
