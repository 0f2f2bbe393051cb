# `cluster restart` ignored an unhealthy peer

**Found by** an independent, model-run test of the core.

**Symptom.** With one replica's disk full, the restart of another stopped ingest for about 2 s.

**Cause.** It waited only until the peers were serving.

**Fix.** It waits until they are healthy, names the cause at its timeout, and restarts unhealthy nodes first.

**Test.** `tests/cluster/test_administration.py`.

**Cost.** It stops if two nodes of one role stay unhealthy.
