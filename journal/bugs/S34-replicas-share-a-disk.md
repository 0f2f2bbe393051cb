# S34: on one machine, all replicas share a disk

**Found by** a review of the documented limits. The loss of that disk takes everything since the last backup, against P1.

**Cause.** A one-machine cluster has one data directory.

**State.** No program can survive the loss of its only disk; a cluster on three hosts does. So the default says what is at stake: `init`, `cluster status` and two metrics
name the shared file system and the age of the last backup, and an alert rule fires after a day without one. `cluster status` still exits with 0, or every one-machine cluster would
always be unhealthy. The backup's time is a key of the metadata store, so after a restore none is recorded. Two file systems on one physical disk are not recognized.

**Test.** tests/cluster/test_durability.py.
