# Q22: an API node on an old disk image forked its audit trail

**Found by** a reading of the code, and reproduced in process.

**Symptom.** The node never regained its later records, and a peer that had been down missed its new ones. Each was then on one disk only.

**Cause.** Copies were compared by name and length, and the image had kept the trail's name.

**Fix.** A request for the rest of a trail has the checksum of the copy. If that differs, or a copy is longer than the original, the node gives
its files a new name. Both branches are then copied.

**Rejected.** A new trail at every start: each query would read one more file for each restart.

**Test.** `test_both_branches_of_a_rolled_back_trail_reach_both_nodes`.

**Cost.** Each copy reads the current file, up to 4 MiB, on both nodes.

**A single API node** has no peer to show the rollback, and new backups kept only the longer branch. A backup now compares each trail with
its earlier copy, and stores a fork under a name that is derived from its first different record, so that later backups extend it.
`test_a_backup_keeps_both_branches_of_the_only_rolled_back_trail` shows it. A backup reads each changed audit file twice more.
