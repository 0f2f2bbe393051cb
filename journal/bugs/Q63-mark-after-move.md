# Q63: a mark after a move is missing in earlier states

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** A replay after a gateway's move overruled a report, but a past state from before the move still applied it.

**Cause.** The statuses are copied to the old key, but the mark is not, and a past state reads only 16 s of statuses.

**Fix.** Each log node copies the marks and statuses from before the active model to the earlier keys of its gateways, once a second, and again after a restart.

**Rejected.** Letting the worker write to both keys: an old shard that is down would delay the mark, or a crash would lose the copy.

**Test.** tests/telemetry/test_late_evidence.py.

**Cost.** One copy of such a record for each replica and start.
