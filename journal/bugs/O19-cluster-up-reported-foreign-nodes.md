# `cluster up` reported another cluster's nodes as ready

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** It exited with 0 while all of its nodes failed to bind.

**Cause.** Any answer to `/ready` counted.

**Fix.** The answer has a hash of the node's directory and name, which the supervisor compares.

**Test.** `tests/cluster/test_administration.py`.

**Cost.** None known.
