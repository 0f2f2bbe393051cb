# Z51: a reading file's Boolean flag columns were ignored

**Found by** an independent, model-run test of the clients. Readings with `substituted`=true or `test`=1 were `observed`, without a message.

**Cause.** `_refuse_unread_flags` knew the flags' names only as values, and took `true` for good even under `invalid`.

**Fix.** A column that is named after a flag is refused unless each value is empty, false or 0.
The first fix missed `stale`=true and `good`=false, which are refused too.

**Test.** tests/model/test_telemetry_csv.py, `test_a_boolean_column_of_a_quality_flag_is_refused_if_it_is_set`.

**Cost.** Such a file needs its flags in the column `quality`.
