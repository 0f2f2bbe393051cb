# T5: a test of `backup --verify` failed now and then

**Found.** A run of the whole suite beside other load.

**Cause.** The test damaged the first object in directory order. The fixture ends with an interrupted backup, which can
leave an object that no snapshot names. The failed run's files showed that it had picked that one, so the verification
was right to find nothing.

**Fix.** The test damages an object of the first complete backup. Its assertion is unchanged.

**Test.** tests/archive/test_backup.py, `test_the_verification_covers_a_shard_that_the_last_backup_lacks`.

**Cost.** None.
