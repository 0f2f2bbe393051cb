# A21: a lost part of the index of answers hid later alarm backups

**Found by** a reading of the code after [R21](R21-deleted-bucket-copies.md). It was reproduced in tests of the store, not on a cluster.

**Symptom.** After an accepted loss of sealed runs, `metadata restore` would drop alarm commands that were confirmed later, and retention kept
the wrong backup. A new list reused the numbers of history pages.

**Cause.** Backups and pages are numbered answers, and the search for the last one stopped at the first missing number.

**Fix.** Each bucket keeps the highest number that it has stored, in the same write as the entry, so a lost number counts as used. A lost page gets
status 410. Release 0.3.0 stored no such numbers, so a first search starts at the highest of all buckets, and a writer appends until its backup is the last.
A fixed lookahead was rejected, because a gap can have any length.

**Test.** `tests/alarms/test_lost_index.py`.

**Cost.** About 50 bytes in each bucket. A node lists the buckets at its first search, and reads each backup back.
