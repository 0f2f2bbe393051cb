# A log node without a link to the metadata store missed a model change

**Found by** an independent, model-run test of the core.

**Symptom.** It went on acknowledging a moved gateway's readings under the old key, and no version used them.

**Cause.** A node learned of an activation only from the head.

**Fix.** If that read fails or takes over 0.5 s, it asks the API nodes for their newest manifest. `model apply` names a
reachable node that has not followed. A node that reaches neither the store nor an API node still keeps the old model.

**Test.** `tests/cluster/test_rollback.py`, `test_a_log_node_without_a_link_to_the_store_follows_a_model_change`.

**Cost.** One request to an API node for each poll while the store is down.
