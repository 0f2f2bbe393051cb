# S34: on one machine, all replicas share a disk

**Found by** a review of the documented limits. The loss of that disk takes everything since the last backup, against P1.

**Cause.** A one-machine cluster has one data directory.

**State.** Open. No program can survive the loss of its only disk; a cluster on three hosts does. A directory for each replica would help a
machine with three disks, and was not built.

**Test.** tests/known_bugs/test_storage_limits.py, expected to fail.
