# R7: a repeated restore deleted the data of nodes that had run since

**Found by** an independent, model-run test of the storage fixes. After a failed restore, the nodes were started from their earlier
configuration. Repeating the restore deleted 11,450 readings that they had acknowledged.

**Cause.** The token that lets a repetition clear a node's directory stayed there while the node ran.

**Fix.** A node removes the token when it starts, so the repetition is refused.

**Rejected or failed.** Refusing to start beside a token would stop nodes of 0.3.0 that have one at their upgrade.

**Test.** `test_a_repeated_restore_keeps_the_data_of_a_node_that_has_run_since` in tests/archive/test_backup.py.

**Cost.** None.
