# `cluster restart` stopped an unsupervised node for good

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** A spare that was started as `log add` says exited, and its shard had two replicas.

**Cause.** A restart was an exit, and nothing started the node again.

**Fix.** `gridtwin node DIR NAME` replaces its process with a new one after a restart request.

**Test.** `tests/cluster/test_commands.py`, `test_log_node_is_drained_to_an_added_spare`.

**Cost.** None known.
