# R21: a metadata restore after an upgrade lost confirmed shelvings

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** A cluster of 0.3.0 ran past `retention_s`, and was upgraded. After `metadata restore`, two later shelvings were gone.

**Cause.** The old retention had deleted the logged copies of answer buckets, which still had `is_logged`. The sweep trusted that flag.

**Fix.** The sweep compares each bucket with the log's newest copy, and logs it again if that is older.
That alone left the same loss for up to 10 minutes after `log accept-loss`, so that command now sweeps too.

**Test.** `test_a_sweep_replaces_a_deleted_copy_of_a_bucket`, and `test_the_index_of_answers_is_in_the_log_again_after_an_accepted_loss`.

**Cost.** Each sequencer asks every shard for its summary at its start and every 10 minutes, and its sweep waits for every shard.
