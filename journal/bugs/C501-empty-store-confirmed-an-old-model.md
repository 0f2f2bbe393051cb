# C501, K19: a lost or old metadata store confirmed a replica's old model

**Found by** an independent, model-run test of the core. K19 had been found by reading.

**How it showed.** After a move of an area, the host with the embedded store and a replica of the old shard started on an empty disk (C501), or on an image
from before the move (K19). The replica acknowledged 50 batches without the copy to the new shard, and 0 of them were readable after the restore.

**Cause.** Any answer of the store counted as proof of the model, and switched off the comparison with the peers.

**Fix.** A replica stores only if no peer reports a later model, and two sources confirm its own: both peers, or one peer and a store that no node knows to be
old. A follower that knows a later version than the store's asks the API nodes, so the replica gets the right model before the restore.

**Rejected.** Requiring a store that is proven current. After a power loss with one replica absent nothing can prove that, and two replicas must ingest then.
What remains is the case that looks exactly like that power loss: two replicas and the store all on images from before the move, with every other witness down.

**Test.** `test_a_node_with_a_map_from_before_a_move_loses_no_acknowledged_reading` has a phase for each.

**Cost.** A starting replica always asks its peers, which takes one status timeout if a peer's machine is silent.
