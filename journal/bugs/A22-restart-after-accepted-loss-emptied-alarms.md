# A22: a restart after an accepted loss dropped later alarm commands

**Found by** a reading of the code for [A21](A21-lost-index-hid-alarm-backups.md), and reproduced on a cluster.

**Symptom.** Two shelvings were confirmed after `log accept-loss`. After `cluster restart`, both were gone.

**Cause.** Running API nodes had the list in memory, and added changes to a head whose checkpoint was lost. The first node that had to read
it started an empty list, unless 64 changes had caused a new checkpoint by then.

**Fix.** `accept-loss` marks the head, and the next commit, which each evaluation makes, stores the whole list. In a rerun, both shelvings stayed.
Reading the head's blobs before each command was rejected, because commands would then wait for any shard that holds one.

**Test.** `test_the_running_alarm_list_is_in_the_log_again_after_an_accepted_loss`, and
`test_a_requested_checkpoint_replaces_the_lost_blobs_of_a_running_list`.

**Cost.** One checkpoint for each accepted loss.
