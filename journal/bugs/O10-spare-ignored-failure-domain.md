# A spare ignored its host's failure domain

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** After `log add --host d` and a drain, two replicas were in one rack.

**Cause.** The spare had no failure domain, so it counted as its own.

**Fix.** `log add` takes the host's domain and refuses another. A spare without one in an existing configuration gets it
when the file is loaded.

**Test.** `tests/cluster/test_administration.py`.

**Cost.** None known. A shard that already has two replicas in one rack needs a drain.
