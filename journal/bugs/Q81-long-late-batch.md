# Q81: flows early in a long late batch overruled no report

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** One batch had flows, and voltages 6 s later. The contradicted report kept applying.

**Cause.** The table listed only the batch's newest time, at which the flows had expired.

**Fix.** It lists a time for every 2.9 s of the batch.

**Test.** `test_every_expired_reading_of_a_long_batch_is_fresh_at_a_listed_time`.

**Cost.** A long batch takes up to 6 of its gateway's 8 rows.

**Rerun.** The original case passed.
