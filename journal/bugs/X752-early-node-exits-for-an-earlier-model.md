# X752: A node that started before the metadata store exited for a model that it no longer needed

**Found by** an independent, model-run test, as an intermittent failure of `test_no_interruption_import_or_restart_gives_a_node_another_model` on busy cores.
The metadata node started 4 s after a history node, which had exited three times by then, so the cluster's start failed.

**Cause.** The history node had stopped before it followed a model change, and its machine had lost the first model. Without an answer from the store it took its saved model,
could not load that, and exited with the wrong claim that the cluster has it.

**Fix.** In `versions/models/follower.py`, a node that cannot load a saved model which the store has not confirmed keeps asking for 30 s. The timeout only keeps the clear error for a store that stays down.

**Test.** `tests/versions/test_first_model.py`.

**Cost.** While the store is down, a node without its model fails 30 s later.
