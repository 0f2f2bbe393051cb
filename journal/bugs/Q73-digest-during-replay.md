# Q73: digests were too low while a moved gateway replayed

**Found by** an independent, model-run test of the core.

**Symptom.** 26 of 50 counts were below what had been acknowledged, and one underflowed.

**Cause.** The duplicates that a later scan found were subtracted from the sum of two earlier ones.

**Fix.** For an interval with readings under several keys, the later scan alone gives the digest.

**Test.** `test_a_digest_counts_each_reading_once_during_a_replay`.

**Cost.** The API node hashes all readings of such an interval.

**Rerun.** In the original case, 0 of 45 digests were wrong.
