# A drained, stopped node blocked `cluster restart`

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** `cluster status` exited with 1, no log node could be restarted, and a file without two drained nodes was
refused.

**Cause.** Both commands took every configured log node for a member.

**Fix.** They omit the stopped nodes that have left their shards. A shard may have one initial replica in a file that
has spares.

**Test.** `tests/cluster/test_gateway_membership.py`.

**Cost.** A new cluster whose file was edited to one replica and a spare waits, instead of being refused.
