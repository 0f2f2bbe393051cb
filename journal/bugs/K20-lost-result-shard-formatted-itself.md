# K20: a lost result shard formatted itself beside an old store

**Found by** reading, when [incarnations](../incarnations.md) were designed.

**How it showed.** With the store rolled back to before a shard was added, and that shard's three disks lost, it served as complete and empty.

**Cause.** The absence of any trace in the store counted as proof that the shard was new, and the store was not verified.

**Fix.** An added shard formats itself only beside a store that is proven current. After a start of all nodes nothing can prove that without the
result shard itself, so `cluster bootstrap` formats it then.

**Rejected.** A durable claim of each added shard on the members of shard 0. It needs no command, but knows nothing of shards that earlier releases added.

**Test.** `tests/log/test_added_shards.py`.

**Cost.** Adding a result shard on one machine takes one more command.
