# N8: two failing workers of six stopped every version

**Found by** an independent, model-run check of the core under link faults. Each quarantine released the other worker.

**Cause.** At most a quarter of the workers stayed excluded, which is less than one of three failure domains.

**Fix.** Workers that fail again when they are used count separately, up to half of all.

**Test.** `test_versions_continue_while_a_third_of_the_workers_cannot_store_their_parts` in tests/versions/test_partial_partitions.py. The
finder's test failed two workers of three, which is more than a failure domain and still stops versions; this one has its cluster's two of
six, and a limit of 3 s instead of 5.

**Cost.** After an overload in which the same workers were late twice, up to half of them can stay unused for their quarantine.
