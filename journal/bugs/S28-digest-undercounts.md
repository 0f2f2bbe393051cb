# S28: a digest could undercount

**Found.** A documented limit. The test builds two readings with one checksum, which the old code counted once.

**Cause.** The set that removes duplicates held 64-bit hashes.

**Fix.** Its slots hold the event time, wire index, value and gateway in 128 bits, without loss.

**Test.** tests/telemetry/test_scan.py, `test_a_digest_counts_two_readings_with_the_same_checksum`.

**Cost.** The same memory holds half as many readings, so a large digest takes twice as many passes; not measured.
